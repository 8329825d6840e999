package io.trimfan.storeserver.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.ForwardingExecutorService;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.AwaitToRun;
import org.jspecify.annotations.Nullable;

/** What Ratis has no public method for. The tests of the callers fail if a new version of it changes this. */
final class RatisInternals {
    private RatisInternals() {}

    /** Gives a member the state that it has under the next leader anyway. */
    static void markCaughtUp(FollowerInfo follower) {
        invokeMethod(follower, "catchUp");
    }

    /**
     * Ends the thread that evicts segments from the log's cache, after which the caller must run {@link #evictSegments}
     * periodically. Closing the log joins that thread under the write lock, for which the thread may be waiting.
     */
    static void stopEvictionThread(RaftLog log) {
        ((AwaitToRun) getField(log, "cacheEviction")).close();
    }

    /**
     * Keeps Ratis from waiting for its executors under the lock of {@code division}, for which their tasks may be waiting. It closes
     * itself under that lock when this node is no longer a voter. The tasks fail once they get the lock.
     */
    static void preventDeadlockInClose(RaftServer.Division division) {
        for (String name : List.of("clientExecutor", "serverExecutor")) {
            ExecutorService executor = (ExecutorService) getField(division, name);
            setField(division, name, new ForwardingExecutorService() {
                @Override
                protected ExecutorService delegate() {
                    return executor;
                }

                @Override
                public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
                    return Thread.holdsLock(division) || super.awaitTermination(timeout, unit);
                }
            });
        }
    }

    /** Ratis never forgets a transfer of the leadership that fails at once, and its leader then refuses every request. */
    static void clearFailedTransfer(RaftServer.Division division) {
        @SuppressWarnings("unchecked") // Only null is stored.
        var pending = (AtomicReference<@Nullable Object>) getField(getField(division, "transferLeadership"), "pending");
        Object transfer = pending.get();
        if (transfer != null && ((Future<?>) getField(transfer, "replyFuture")).isDone()) {
            pending.compareAndSet(transfer, null);
        }
    }

    /**
     * May wait for the log's write lock. One pass of Ratis evicts at most one segment that a follower or the state machine has yet
     * to read, and a member that catches up receives several between two calls.
     */
    static void evictSegments(RaftLog log) {
        Object cache = getField(log, "cache");
        long previousCount;
        long segmentCount = countCachedSegments(cache);
        do {
            previousCount = segmentCount;
            invokeMethod(log, "checkAndEvictCache");
            segmentCount = countCachedSegments(cache);
        } while (segmentCount < previousCount);
    }

    private static long countCachedSegments(Object cache) {
        return (Long) requireNonNull(invokeMethod(cache, "getCachedSegmentNum"));
    }

    /**
     * Drops the old listeners from a joint configuration that promotes one of them. A new leader would otherwise create two
     * appenders for that member, and fail. The log's copy stays as it is.
     */
    static void removePromotedListeners(RaftConfiguration configuration) {
        if (Collections.disjoint(
                configuration.getCurrentPeers(), configuration.getPreviousPeers(RaftPeerRole.LISTENER))) {
            return;
        }
        setOldVoters(configuration, configuration.getPreviousPeers());
    }

    /**
     * Makes the first entry of a leader that has not started yet a joint configuration with {@code oldVoters}. Ratis would append the
     * final one, which lets the new voters commit while a majority of the old ones knows nothing of the change.
     */
    static void startInJointConfiguration(LeaderState leader, RaftLog log, Collection<RaftPeer> oldVoters) {
        setField(leader, "raftLog", Reflection.newProxy(RaftLog.class, (_, method, arguments) -> {
            if (method.getName().equals("append")
                    && arguments.length == 2
                    && arguments[1] instanceof RaftConfiguration firstEntry) {
                setOldVoters(firstEntry, oldVoters);
                setField(leader, "raftLog", log);
                return log.append((Long) arguments[0], firstEntry);
            }
            try {
                return method.invoke(log, arguments);
            } catch (InvocationTargetException e) {
                throw e.getTargetException();
            }
        }));
    }

    private static void setOldVoters(RaftConfiguration configuration, Collection<RaftPeer> voters) {
        try {
            Constructor<?> constructor = configuration
                    .getClass()
                    .getDeclaredField("oldConf")
                    .getType()
                    .getDeclaredConstructor(Iterable.class);
            constructor.setAccessible(true);
            setField(configuration, "oldConf", constructor.newInstance(voters));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot create the field oldConf of " + configuration.getClass(), e);
        }
    }

    private static Object getField(Object target, String name) {
        try {
            Field field = target.getClass().getDeclaredField(name);
            field.setAccessible(true);
            return field.get(target);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot read the field " + name + " of " + target.getClass(), e);
        }
    }

    private static void setField(Object target, String name, Object value) {
        try {
            Field field = target.getClass().getDeclaredField(name);
            field.setAccessible(true);
            field.set(target, value);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot set the field " + name + " of " + target.getClass(), e);
        }
    }

    /** Switches between follower and listener, which differ in nothing else. The caller holds the lock of {@code division}. */
    static void setRole(RaftServer.Division division, RaftPeerRole role) {
        invokeMethod(division, "setRole", new Class<?>[] {RaftPeerRole.class, Object.class}, role, "a vote request");
    }

    @CanIgnoreReturnValue
    private static @Nullable Object invokeMethod(Object target, String name) {
        return invokeMethod(target, name, new Class<?>[0]);
    }

    @CanIgnoreReturnValue
    private static @Nullable Object invokeMethod(
            Object target, String name, Class<?>[] parameterTypes, Object... arguments) {
        try {
            Method method = target.getClass().getDeclaredMethod(name, parameterTypes);
            method.setAccessible(true);
            return method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
            throw new IllegalStateException(name + " failed: " + e.getCause(), e);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot call the method " + name + " of " + target.getClass(), e);
        }
    }
}
