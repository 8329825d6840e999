package io.trimfan.storeserver.raft;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.AwaitToRun;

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
        try {
            Field field = log.getClass().getDeclaredField("cacheEviction");
            field.setAccessible(true);
            ((AwaitToRun) field.get(log)).close();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot read the field cacheEviction of " + log.getClass(), e);
        }
    }

    /** May wait for the log's write lock. */
    static void evictSegments(RaftLog log) {
        invokeMethod(log, "checkAndEvictCache");
    }

    private static void invokeMethod(Object target, String name) {
        try {
            Method method = target.getClass().getDeclaredMethod(name);
            method.setAccessible(true);
            method.invoke(target);
        } catch (InvocationTargetException e) {
            throw new IllegalStateException(name + " failed: " + e.getCause(), e);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot call the method " + name + " of " + target.getClass(), e);
        }
    }
}
