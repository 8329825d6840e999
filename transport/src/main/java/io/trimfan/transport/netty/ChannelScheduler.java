package io.trimfan.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoop;
import io.trimfan.transport.Scheduler;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs tasks on the event loop of a channel that can change its loop. No task runs during a move. */
final class ChannelScheduler implements Scheduler {
    private final Channel channel;
    private volatile @Nullable CompletableFuture<?> move;

    ChannelScheduler(Channel channel) {
        this.channel = channel;
    }

    @Override
    public long getNanoTime() {
        return System.nanoTime();
    }

    @Override
    public void execute(Runnable task) {
        channel.eventLoop().execute(() -> {
            CompletableFuture<?> pendingMove = move;
            if (pendingMove != null) {
                var _ = pendingMove.thenRun(() -> execute(task));
            } else if (channel.eventLoop().inEventLoop()) {
                task.run();
            } else {
                execute(task);
            }
        });
    }

    @Override
    public ScheduledTask schedule(long delayNanos, Runnable task) {
        return new EventLoopScheduler(channel.eventLoop()).schedule(delayNanos, task);
    }

    /** Call from a task of this scheduler. {@code onExit} runs after the last event on the old loop. If the move fails, the channel closes, and {@code onFailure} runs instead of {@code onEntry}. */
    void moveChannel(EventLoop target, Runnable onExit, Runnable onEntry, Runnable onFailure) {
        CompletableFuture<Boolean> completion = new CompletableFuture<>();
        move = completion;
        var _ = channel.deregister().addListener(_ -> {
            onExit.run();
            // A listener that is added after the registration would run after the first reads.
            ChannelPromise promise = channel.newPromise().addListener(registration -> {
                move = null;
                (registration.isSuccess() ? onEntry : onFailure).run();
                completion.complete(true);
            });
            var _ = target.register(promise);
        });
    }
}
