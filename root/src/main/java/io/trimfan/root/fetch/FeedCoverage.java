package io.trimfan.root.fetch;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** For each shard, the periods in which the change feed is proven to have missed nothing. Immutable. */
final class FeedCoverage {
    /** {@code earlier} ends before this period, and has no earlier one itself. Forgetting a period is always safe. */
    private record Period(
            long fromNanos, long toNanos, @Nullable Period earlier) {
        /** Returns the union with {@code proof}. */
        Period add(Period proof) {
            if (overlaps(proof)) {
                Period merged = merge(proof, earlier);
                return earlier != null && earlier.overlaps(merged) ? merged.merge(earlier, null) : merged;
            }
            if (proof.fromNanos - toNanos > 0) {
                return new Period(proof.fromNanos, proof.toNanos, selectEarlier(proof.toNanos));
            }
            return earlier != null && earlier.overlaps(proof)
                    ? new Period(fromNanos, toNanos, earlier.merge(proof, null))
                    : this;
        }

        /** While a feed flaps, the period that most rows were fetched in stays until those rows have expired. */
        private Period selectEarlier(long nowNanos) {
            return earlier != null
                            && nowNanos - earlier.toNanos < CacheEntry.MAX_AGE_NANOS
                            && earlier.toNanos - earlier.fromNanos > toNanos - fromNanos
                    ? earlier
                    : new Period(fromNanos, toNanos, null);
        }

        private boolean overlaps(Period other) {
            return other.fromNanos - toNanos <= 0 && fromNanos - other.toNanos <= 0;
        }

        private Period merge(Period other, @Nullable Period newEarlier) {
            return new Period(
                    other.fromNanos - fromNanos < 0 ? other.fromNanos : fromNanos,
                    other.toNanos - toNanos > 0 ? other.toNanos : toNanos,
                    newEarlier);
        }

        boolean contains(long nanos) {
            return nanos - fromNanos >= 0 && toNanos - nanos >= 0;
        }
    }

    private final @Nullable Period[] periods;
    private final long gapCount;

    FeedCoverage(int shardCount) {
        this(new Period[shardCount], 0);
    }

    private FeedCoverage(@Nullable Period[] periods, long gapCount) {
        this.periods = periods;
        this.gapCount = gapCount;
    }

    /** Returns the latest time at which a row that was fetched at {@code fetchNanos} is proven current. */
    long getProvenNanos(int shard, long fetchNanos) {
        for (Period period = periods[shard]; period != null; period = period.earlier) {
            if (period.contains(fetchNanos)) {
                return period.toNanos;
            }
        }
        return fetchNanos;
    }

    /** Returns the fraction of shards whose last proof is younger than {@code maxAgeNanos}. */
    double getProvenFraction(long maxAgeNanos, long nowNanos) {
        long provenCount = IntStream.range(0, periods.length)
                .filter(shard -> isProven(shard, maxAgeNanos, nowNanos))
                .count();
        return (double) provenCount / periods.length;
    }

    boolean isProven(int shard, long maxAgeNanos, long nowNanos) {
        Period period = periods[shard];
        return period != null && nowNanos - period.toNanos < maxAgeNanos;
    }

    /** Returns the number of proofs that began after the end of the previous one. */
    long getGapCount() {
        return gapCount;
    }

    FeedCoverage addProof(int shard, long fromNanos, long toNanos) {
        Period proof = new Period(fromNanos, toNanos, null);
        Period oldPeriod = periods[shard];
        @Nullable Period[] newPeriods = periods.clone();
        newPeriods[shard] = oldPeriod == null ? proof : oldPeriod.add(proof);
        boolean hasGap = oldPeriod != null && fromNanos - oldPeriod.toNanos > 0;
        return new FeedCoverage(newPeriods, gapCount + (hasGap ? 1 : 0));
    }
}
