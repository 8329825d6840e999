package io.trimfan.bench.generator;

import java.util.random.RandomGenerator;

/**
 * Draws ranks from 1 to {@code rankCount} without replacement, each with a weight of {@code rank^-exponent}.
 * Immutable.
 */
final class ZipfSampler {
    /*
     * Rejection-inversion (Hoermann and Derflinger, 1996) needs no table, so a draw has no cache miss. Unlike in
     * library samplers, the lower bound rises past the ranks already drawn. With a fixed bound, 4,000 distinct ranks at
     * exponent 2 would take millions of draws.
     */
    private final int rankCount;
    private final double exponent;
    private final boolean logarithmic;
    private final double squeeze;

    ZipfSampler(int rankCount, double exponent) {
        this.rankCount = rankCount;
        this.exponent = exponent;
        logarithmic = Math.abs(exponent - 1) < 1e-6;
        squeeze = 2 - invertIntegral(getLowerBound(2));
    }

    /** Returns {@code count} distinct ranks in the order in which they were drawn. */
    int[] drawRanks(int count, RandomGenerator random) {
        int[] ranks = new int[count];
        int[] hashTable = new int[Integer.highestOneBit(count) * 8];
        int minRank = 1;
        double lowerBound = getLowerBound(minRank);
        double upperBound = integrateWeight(rankCount + 0.5);
        for (int drawnCount = 0; drawnCount < count; ) {
            double area = lowerBound + random.nextDouble() * (upperBound - lowerBound);
            double position = invertIntegral(area);
            int rank = Math.clamp((long) (position + 0.5), minRank, rankCount);
            int slot = findSlot(hashTable, rank);
            if (hashTable[slot] == 0 && (rank - position <= squeeze || area >= getLowerBound(rank))) {
                hashTable[slot] = rank;
                ranks[drawnCount++] = rank;
                if (rank == minRank) {
                    do {
                        minRank++;
                    } while (hashTable[findSlot(hashTable, minRank)] != 0);
                    lowerBound = getLowerBound(minRank);
                }
            }
        }
        return ranks;
    }

    private static int findSlot(int[] hashTable, int rank) {
        int mask = hashTable.length - 1;
        int slot = (rank * 0x9e3779b9) & mask;
        while (hashTable[slot] != 0 && hashTable[slot] != rank) {
            slot = (slot + 1) & mask;
        }
        return slot;
    }

    /** Returns the smallest area that selects {@code rank}. */
    private double getLowerBound(int rank) {
        return integrateWeight(rank + 0.5) - StrictMath.pow(rank, -exponent);
    }

    // StrictMath, because the checker must draw the same ranks as the driver.
    private double integrateWeight(double position) {
        return logarithmic ? StrictMath.log(position) : StrictMath.pow(position, 1 - exponent) / (1 - exponent);
    }

    private double invertIntegral(double area) {
        if (exponent == 0) {
            return area;
        }
        return StrictMath.exp(logarithmic ? area : StrictMath.log(area * (1 - exponent)) / (1 - exponent));
    }
}
