package io.trimfan.root.api.call;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.trimfan.root.admission.RootMemory;
import java.util.ArrayDeque;
import java.util.Queue;

/** Limits the bodies of the calls that wait for one shard of the store. Thread-safe. */
final class ShardBodyLimit {
    /** Small bodies may use an eighth more, so that large ones cannot exclude them. */
    private static final int MAX_SMALL_BODY_BYTES = 256 << 10;

    @GuardedBy("this")
    private final Queue<Integer> byteCounts = new ArrayDeque<>();

    @GuardedBy("this")
    private long totalBytes;

    /**
     * A shard answers in order, so the calls that wait for it are the latest {@code pendingCallCount}. They may use half of the
     * memory that the other calls leave, so that any number of stalled shards leaves some.
     *
     * @param allPendingBytes the bodies of the calls that wait for any shard
     */
    synchronized boolean hasSpace(int bodyBytes, int pendingCallCount, long allPendingBytes) {
        while (byteCounts.size() > pendingCallCount) {
            totalBytes -= byteCounts.remove();
        }
        int headroomBytes = bodyBytes <= MAX_SMALL_BODY_BYTES ? RootMemory.MAX_BODY_BYTES / 8 : 0;
        long otherBytes = Math.max(0, allPendingBytes - totalBytes);
        return totalBytes + bodyBytes <= RootMemory.MAX_BODY_BYTES - otherBytes / 2 + headroomBytes;
    }

    /** Call once the store counts the call as pending. */
    synchronized void recordCall(int bodyBytes) {
        byteCounts.add(bodyBytes);
        totalBytes += bodyBytes;
    }
}
