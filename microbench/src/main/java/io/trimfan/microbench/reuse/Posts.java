package io.trimfan.microbench.reuse;

import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The posts and their history of updates. A post's ID is its popularity rank under Zipf's law with exponent 1. Its first revision
 * is its ID, and updates take the following numbers in order, so a revision alone identifies a row.
 */
final class Posts {
    private static final double EULER_GAMMA = 0.5772;

    /** Each root reads a changing row at this interval, in its own phase, as it does with the change feed. */
    private static final double REFRESH_SECONDS = 0.4;

    private final RandomGenerator random;
    private final int postCount;
    private final int updatesPerSecond;
    private final double harmonicNumber;
    private final int[] latestRevisions;
    private final int[] previousRevisions;
    private final BitSet drawnIds = new BitSet();
    private int lastRevision;

    Posts(int postCount, int updatesPerSecond, int durationSeconds, RandomGenerator random) {
        this.random = random;
        this.postCount = postCount;
        this.updatesPerSecond = updatesPerSecond;
        harmonicNumber = Math.log(postCount + 0.5) + EULER_GAMMA;
        latestRevisions = IntStream.rangeClosed(0, postCount).toArray();
        previousRevisions = new int[getRevisionAt(durationSeconds) + 1];
        lastRevision = postCount;
    }

    int getRevisionLimit() {
        return previousRevisions.length;
    }

    void applyUpdates(double nowSeconds) {
        while (lastRevision < getRevisionAt(nowSeconds)) {
            int id = drawId();
            previousRevisions[++lastRevision] = latestRevisions[id];
            latestRevisions[id] = lastRevision;
        }
    }

    long[] drawDistinctIds(int count) {
        long[] ids = new long[count];
        for (int drawnCount = 0; drawnCount < count; ) {
            int id = drawId();
            if (!drawnIds.get(id)) {
                drawnIds.set(id);
                ids[drawnCount++] = id;
            }
        }
        // The highest bit stays set, so that BitSet.clear does not scan for the new highest one.
        drawnIds.set(latestRevisions.length);
        for (long id : ids) {
            drawnIds.clear((int) id);
        }
        return ids;
    }

    /** Returns the revisions that the root with {@code rootIndex} uses. */
    long[] getRevisions(long[] ids, int rootIndex, double nowSeconds) {
        long[] revisions = new long[ids.length];
        Arrays.setAll(revisions, row -> latestRevisions[(int) ids[row]]);
        int refreshedRevision = getRevisionAt(nowSeconds - REFRESH_SECONDS);
        for (int row = 0; row < ids.length; row++) {
            if (revisions[row] > refreshedRevision) {
                double phase = new SplittableRandom((ids[row] << 16) + rootIndex).nextDouble(REFRESH_SECONDS);
                int visibleRevision = getRevisionAt(nowSeconds - (nowSeconds + phase) % REFRESH_SECONDS);
                while (revisions[row] > visibleRevision) {
                    revisions[row] = previousRevisions[(int) revisions[row]];
                }
            }
        }
        return revisions;
    }

    private int getRevisionAt(double seconds) {
        return postCount + (int) Math.max(0, seconds * updatesPerSecond);
    }

    /** Inverts the approximation H(n) = ln(n + 0.5) + gamma. */
    private int drawId() {
        return (int) Math.ceil(Math.exp(random.nextDouble() * harmonicNumber - EULER_GAMMA) - 0.5);
    }
}
