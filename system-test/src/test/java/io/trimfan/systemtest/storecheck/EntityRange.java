package io.trimfan.systemtest.storecheck;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** The IDs of one kind of entity in the workload. */
record EntityRange(long firstId, int count) {
    /** Above the IDs of the benchmark workloads, whose rows may be in the same store. */
    private static final long BASE_ID = 1_000_000_000_000L;

    static final EntityRange USERS = new EntityRange(BASE_ID, 200);

    /** Read often, so they stay cached, and changed between several times a second and once in minutes. */
    static final EntityRange HOT = new EntityRange(BASE_ID, 2000);

    /** Too many for a root's cache, so that most requests need the store. */
    static final EntityRange COLD = new EntityRange(BASE_ID + 100_000, 50_000);

    /** One of these per shard is written alone and continually, to time the outages of writes. */
    static final EntityRange PROBES = new EntityRange(BASE_ID + 200_000, 1000);

    /** Changed at most twice and read only by audits, so that neither a later write nor a cache can hide a loss. */
    static final EntityRange ARCHIVE = new EntityRange(BASE_ID + 1_000_000, 10_000_000);

    /** Each gets one stream of events from {@link EventCheck}. */
    static final EntityRange STREAMS = new EntityRange(BASE_ID + 20_000_000, 10_000_000);

    boolean contains(long id) {
        return id >= firstId && id < firstId + count;
    }

    List<Long> listIds() {
        return LongStream.range(firstId, firstId + count).boxed().toList();
    }

    long drawId(RandomGenerator random) {
        return firstId + random.nextInt(count);
    }

    long drawSkewedId(RandomGenerator random) {
        return firstId + (long) (count * Math.pow(random.nextDouble(), 2));
    }
}
