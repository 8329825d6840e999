package io.trimfan.bench.generator;

import com.google.common.primitives.ImmutableLongArray;
import com.google.common.primitives.Ints;
import io.trimfan.bench.workload.Event;
import io.trimfan.bench.workload.Traffic;
import io.trimfan.bench.workload.Workload;
import java.util.Collections;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Generates any request from its number and time, so the driver need not record what it sent. A popularity epoch is the number
 * of {@code shift_popularity} events so far. Immutable.
 */
public final class RequestGenerator {
    private final Workload workload;
    private final long requestSeed;
    private final Optional<CreationSchedule> creations;
    private final ZipfSampler userSampler;
    private final ZipfSampler candidateSampler;
    private final int[][] userIdByEpochAndRank;
    private final int[][] candidateIdByEpochAndRank;

    public RequestGenerator(Workload workload, int trialIndex) {
        creations = CreationSchedule.find(workload, trialIndex);
        this.workload = workload;
        requestSeed = Seeds.deriveSeed(workload.seed(), "requests");
        userSampler = new ZipfSampler(workload.userCount(), workload.traffic().userZipfExponent());
        candidateSampler =
                new ZipfSampler(workload.candidateCount(), workload.traffic().candidateZipfExponent());
        userIdByEpochAndRank = shuffleIds("user popularity", workload.userCount());
        candidateIdByEpochAndRank = shuffleIds("candidate popularity", workload.candidateCount());
    }

    /** Returns the epoch at {@code seconds} after the warm-up. */
    public int getPopularityEpoch(double seconds) {
        int epoch = 0;
        for (Event event : workload.events()) {
            if (event instanceof Event.ShiftPopularity && event.atSeconds() <= seconds) {
                epoch++;
            }
        }
        return epoch;
    }

    /** Returns the request that is scheduled at {@code seconds} after the warm-up. */
    public GeneratedRequest generateRequest(long number, double seconds) {
        int epoch = getPopularityEpoch(seconds);
        RandomGenerator random = new SplittableRandom(Seeds.deriveSeed(requestSeed, number));
        Traffic traffic = workload.traffic();
        int userId = userIdByEpochAndRank[epoch][userSampler.drawRanks(1, random)[0] - 1];
        Traffic.CountRange range = traffic.candidatesPerRequest();
        long[] candidateIds = drawCandidates(random.nextInt(range.min(), range.max() + 1), epoch, random);
        for (int index = 0; index < candidateIds.length; index++) {
            if (random.nextDouble() < traffic.unknownCandidateFraction()) {
                // The low half keeps the IDs of a request distinct.
                candidateIds[index] = (long) random.nextInt(1, Integer.MAX_VALUE) << Integer.SIZE | index;
            }
        }
        creations.ifPresent(schedule -> schedule.replaceIds(candidateIds, seconds, random));
        return new GeneratedRequest(number, userId, ImmutableLongArray.copyOf(candidateIds));
    }

    /** Draws {@code count} distinct stored candidates by popularity. */
    public long[] drawCandidates(int count, int epoch, RandomGenerator random) {
        int[] ranks = candidateSampler.drawRanks(count, random);
        long[] ids = new long[count];
        for (int index = 0; index < count; index++) {
            ids[index] = candidateIdByEpochAndRank[epoch][ranks[index] - 1];
        }
        return ids;
    }

    public int getMostPopularCandidate(int epoch) {
        return candidateIdByEpochAndRank[epoch][0];
    }

    private int[][] shuffleIds(String purpose, int count) {
        int[][] ids = new int[getPopularityEpoch(Double.POSITIVE_INFINITY) + 1][];
        for (int epoch = 0; epoch < ids.length; epoch++) {
            ids[epoch] = IntStream.range(0, count).toArray();
            Collections.shuffle(Ints.asList(ids[epoch]), Seeds.createRandom(workload.seed(), purpose, epoch));
        }
        return ids;
    }
}
