package io.trimfan.registry;

import io.trimfan.core.pool.Assignments;
import io.trimfan.registry.storage.RecordReader;
import io.trimfan.registry.storage.RegistrySession;
import java.util.function.Consumer;
import org.apache.zookeeper.Watcher;

/** Passes the pool's assignments to a listener: once per connection, and after each change. Another listener learns of disconnections. */
final class AssignmentWatcher implements AutoCloseable {
    private final RegistrySession session;
    private final Consumer<Assignments> listener;
    private final Runnable disconnectionListener;
    private final RetryingTask task = new RetryingTask("pool-watch", this::readAssignments);
    private final Watcher watcher = _ -> task.requestRun();

    AssignmentWatcher(RegistrySession session, Consumer<Assignments> listener, Runnable disconnectionListener) {
        this.session = session;
        this.listener = listener;
        this.disconnectionListener = disconnectionListener;
        session.addConnectionListener(_ -> task.requestRun());
        task.requestRun();
    }

    private void readAssignments() {
        if (!session.isConnected()) {
            disconnectionListener.run();
        }
        listener.accept(session.runOperation(znodes -> {
            // A member that lags would undo a move.
            znodes.syncWithLeader();
            return new RecordReader(znodes.withWatcher(watcher)).getAssignments();
        }));
    }

    @Override
    public void close() {
        task.close();
    }
}
