package io.trimfan.bench.generator;

import io.trimfan.bench.workload.Traffic;
import io.trimfan.bench.workload.Workload;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;

/** The IDs of one trial's new candidates, which are created at even intervals from the start of the warm-up. Immutable. */
public final class CreationSchedule {
    /** Requests name a candidate for this long after its TTL, so that its expiry is checked. */
    private static final double EXPIRED_SECONDS = 5;

    /** The trials whose IDs differ. All IDs must fit in an int. */
    private static final int TRIAL_COUNT = 64;

    private final Traffic.NewCandidates candidates;
    private final double warmupSeconds;
    private final int firstId;

    private CreationSchedule(Workload workload, Traffic.NewCandidates candidates, int trialIndex) {
        this.candidates = candidates;
        warmupSeconds = workload.traffic().warmupSeconds();
        firstId = Math.addExact(workload.candidateCount(), trialIndex % TRIAL_COUNT * Traffic.NewCandidates.MAX_COUNT);
    }

    /** Returns nothing if the workload has no new candidates. */
    public static Optional<CreationSchedule> find(Workload workload, int trialIndex) {
        return Optional.ofNullable(workload.traffic().newCandidates())
                .map(candidates -> new CreationSchedule(workload, candidates, trialIndex));
    }

    public Traffic.NewCandidates getCandidates() {
        return candidates;
    }

    /** Returns the first ID that is not due at {@code seconds} after the warm-up. */
    public int getNextId(double seconds) {
        return firstId + (int) (Math.max(0, seconds + warmupSeconds) * candidates.perSecond());
    }

    /** Replaces a share of {@code ids} with distinct candidates of any age, from just due to expired. */
    void replaceIds(long[] ids, double seconds, RandomGenerator random) {
        int startId = getNextId(seconds - candidates.ttlSeconds() - EXPIRED_SECONDS);
        int endId = getNextId(seconds);
        Set<Integer> drawnIds = new HashSet<>();
        for (int index = 0; index < ids.length && startId < endId; index++) {
            if (random.nextDouble() < candidates.requestFraction()) {
                int id = random.nextInt(startId, endId);
                if (drawnIds.add(id)) {
                    ids[index] = id;
                }
            }
        }
    }
}
