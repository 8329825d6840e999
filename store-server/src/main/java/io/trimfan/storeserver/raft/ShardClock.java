package io.trimfan.storeserver.raft;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The time by which a shard's rows expire: the median of its voters' wall clocks, so one wrong clock has no effect. Each
 * other voter's clock is continued from its last report with this node's monotonic clock, also while it is down. Thread-safe.
 */
public final class ShardClock {
    /** A slower response, as across a pause, says too little about the voter's clock. */
    private static final Duration MAX_ROUND_TRIP = Duration.ofSeconds(2);

    /** A voter's clock showed {@code clockMillis} at some time between the two {@link System#nanoTime}s. */
    private record Sample(long clockMillis, long requestNanos, long responseNanos) {
        /** Returns the time closest to {@code ownMillis} that the voter's clock can show at {@code nanos}. */
        long estimateMillis(long ownMillis, long nanos) {
            return Math.clamp(
                    ownMillis,
                    clockMillis + TimeUnit.NANOSECONDS.toMillis(nanos - responseNanos),
                    clockMillis + TimeUnit.NANOSECONDS.toMillis(nanos - requestNanos) + 1);
        }
    }

    private final int selfId;
    private final LongSupplier wallClock;
    private final Map<Integer, Sample> samplesByNodeId = new ConcurrentHashMap<>();
    private volatile List<Integer> voterIds = List.of();

    public ShardClock(int selfId, LongSupplier wallClock) {
        this.selfId = selfId;
        this.wallClock = wallClock;
    }

    /** Returns this node's own clock. */
    public long getOwnMillis() {
        return wallClock.getAsLong();
    }

    void setVoterIds(List<Integer> newVoterIds) {
        voterIds = newVoterIds;
    }

    void recordSample(int nodeId, long clockMillis, long requestNanos, long responseNanos) {
        if (responseNanos - requestNanos <= MAX_ROUND_TRIP.toNanos()) {
            samplesByNodeId.put(nodeId, new Sample(clockMillis, requestNanos, responseNanos));
        }
    }

    /**
     * Returns the shard's time at {@code nanos}, a {@link System#nanoTime}. Of two clocks it takes the earlier, which deletes
     * nothing early. Returns nothing while most voters have reported no clock, which nodes with rule version 1 never do.
     */
    public OptionalLong findTimeMillis(long nanos) {
        long ownMillis = wallClock.getAsLong() - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
        List<Integer> nodeIds = voterIds;
        long[] times = nodeIds.stream()
                .mapMultiToLong((nodeId, sink) -> {
                    Sample sample = samplesByNodeId.get(nodeId);
                    if (nodeId == selfId) {
                        sink.accept(ownMillis);
                    } else if (sample != null) {
                        sink.accept(sample.estimateMillis(ownMillis, nanos));
                    }
                })
                .sorted()
                .toArray();
        return times.length > nodeIds.size() / 2
                ? OptionalLong.of(times[(times.length - 1) / 2])
                : OptionalLong.empty();
    }
}
