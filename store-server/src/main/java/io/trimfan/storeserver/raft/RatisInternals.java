package io.trimfan.storeserver.raft;

import java.lang.reflect.Method;
import org.apache.ratis.server.leader.FollowerInfo;

/** What Ratis has no public method for. {@code ReplicationTest} fails if a new version of it changes this. */
final class RatisInternals {
    private RatisInternals() {}

    /** Gives a member the state that it has under the next leader anyway. */
    static void markCaughtUp(FollowerInfo follower) {
        try {
            Method method = follower.getClass().getDeclaredMethod("catchUp");
            method.setAccessible(true);
            method.invoke(follower);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot call FollowerInfoImpl.catchUp", e);
        }
    }
}
