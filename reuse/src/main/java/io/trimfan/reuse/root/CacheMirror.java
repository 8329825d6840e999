package io.trimfan.reuse.root;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Scope;
import io.trimfan.reuse.CacheReport;
import io.trimfan.reuse.ReuseFormat;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a root believes one leaf holds for one signature. It learns from the root's own frames, and from the leaf's journal of
 * what all roots have inserted and evicted. Thread-safe.
 */
public final class CacheMirror {
    /** The bit of a mirror for which the directory has no room. Every row is unknown to it. */
    static final int NO_BIT = -1;

    private static final double SAMPLE_WEIGHT = 0.25;

    /** Another mirror of the same leaf, and the candidate features that its signature lacks. */
    private record Base(CacheMirror mirror, Signature addedFeatures) {}

    private final RowDirectory directory;
    private final Signature signature;
    private final int bit;
    private volatile @Nullable Base base;
    private volatile long position;
    /** The journal's changes that have been applied, which stand for the number of rows that the mirror knows of. */
    private volatile long changeCount;

    private volatile double unknownHitCount;
    private volatile boolean retired;
    volatile long lastUseNanos;

    CacheMirror(RowDirectory directory, Signature signature, int bit) {
        this.signature = signature;
        this.directory = directory;
        this.bit = bit;
        position = bit == NO_BIT ? ReuseFormat.NO_MIRROR : ReuseFormat.NO_POSITION;
    }

    /** Returns the rows that the leaf is not known to hold. They include those that cannot be cached. */
    public BitSet findUnknownRows(RowKeys keys) {
        long[] unknownWords = new long[Math.ceilDiv(keys.getRowCount(), Long.SIZE)];
        long[] holders = bit == NO_BIT ? new long[keys.getRowCount()] : keys.getHolders(directory)[bit / Long.SIZE];
        for (int word = 0; word < unknownWords.length; word++) {
            long unknown = 0;
            for (int row = Math.min(holders.length, (word + 1) * Long.SIZE) - 1; row >= word * Long.SIZE; row--) {
                unknown = (unknown << 1) | ((~holders[row] >>> bit) & 1);
            }
            unknownWords[word] = unknown;
        }
        BitSet unknownRows = BitSet.valueOf(unknownWords);
        unknownRows.or(keys.getUncacheableRows());
        return unknownRows;
    }

    /** Returns those of {@code unknownRows} that the leaf can derive from another signature's rows, or null if there are none. */
    public @Nullable RowDelta findDelta(
            RowKeys keys, BitSet unknownRows, Function<Signature, RowKeys> keysBySignature) {
        Base current = base;
        if (current == null || current.mirror.retired || unknownRows.isEmpty()) {
            return null;
        }
        Signature baseSignature = current.mirror.signature;
        RowKeys baseKeys =
                ReuseFormat.haveEqualKeys(baseSignature, signature) ? null : keysBySignature.apply(baseSignature);
        BitSet rows = (BitSet) unknownRows.clone();
        rows.andNot(keys.getUncacheableRows());
        rows.andNot(current.mirror.findUnknownRows(baseKeys == null ? keys : baseKeys));
        return rows.isEmpty()
                ? null
                : new RowDelta(current.mirror, current.mirror.position, baseKeys, current.addedFeatures, rows);
    }

    /** Returns how many unknown rows per frame the leaf has lately turned out to hold, as it does after a root's restart. */
    public double getUnknownHitCount() {
        return unknownHitCount;
    }

    /** Starts the record of a frame that has {@code inlineRows}, and only the hashes of the other rows. */
    public SentRows recordFrame(RowKeys keys, BitSet unknownRows, BitSet inlineRows) {
        return new SentRows(
                this, keys.getHashes(), keys.getUncacheableRows(), unknownRows, inlineRows, position, false, null);
    }

    /** Like {@link #recordFrame}, for a frame with the rows that the leaf has just named as missing. */
    public SentRows recordRepair(RowKeys keys, BitSet inlineRows) {
        return new SentRows(
                this, keys.getHashes(), keys.getUncacheableRows(), inlineRows, inlineRows, position, true, null);
    }

    /** Like {@link #recordFrame}, for a frame without rows, which only reads the journal. */
    public SentRows recordEmptyFrame() {
        BitSet noRows = new BitSet(0);
        return new SentRows(this, new long[0], noRows, noRows, noRows, position, false, null);
    }

    public long getChangeCount() {
        return changeCount;
    }

    synchronized void applyAnswer(SentRows sent, CacheReport report, BitSet missingRows) {
        if (sent.position() >= 0 && sent.position() != report.firstPosition()) {
            // The leaf has restarted, or has evicted rows that it can no longer name.
            retired = true;
        }
        if (retired) {
            return;
        }
        BitSet heldRows = (BitSet) sent.unknownRows().clone();
        heldRows.andNot(sent.inlineRows());
        heldRows.andNot(missingRows);
        // A repair has no unknown rows that the leaf could hold, so it says nothing about their number.
        if (!sent.repair()) {
            unknownHitCount += SAMPLE_WEIGHT * (heldRows.cardinality() + report.duplicateRowCount() - unknownHitCount);
        }
        if (bit == NO_BIT) {
            return;
        }
        if (report.storedAllRows()) {
            heldRows.or(sent.inlineRows());
            heldRows.andNot(sent.uncacheableRows());
        }
        setBits(sent.hashes(), heldRows, true);
        setBits(sent.hashes(), missingRows, false);
        applyChanges(report);
    }

    /** Applies the answer to a frame whose delta had this mirror as its base, and asked for {@code sentPosition}. */
    synchronized void applyBaseAnswer(
            long sentPosition, @Nullable CacheReport report, long[] hashes, BitSet missingRows) {
        if (report == null || sentPosition != report.firstPosition()) {
            retire();
        } else if (!retired) {
            setBits(hashes, missingRows, false);
            applyChanges(report);
        }
    }

    /** Selects as the base that of {@code leafMirrors} which holds the most values that this signature reads. */
    void selectBase(List<CacheMirror> leafMirrors) {
        int featureCount = signature.getFeatures().size()
                - signature.getFeaturesExcept(Scope.CANDIDATE).size();
        Base best = null;
        long maxValueCount = 0;
        for (CacheMirror other : leafMirrors) {
            if (!other.equals(this) && !other.retired) {
                Signature addedFeatures = ReuseFormat.findAddedFeatures(other.signature, signature);
                long valueCount = other.changeCount
                        * (featureCount - addedFeatures.getFeatures().size());
                if (valueCount > maxValueCount) {
                    maxValueCount = valueCount;
                    best = new Base(other, addedFeatures);
                }
            }
        }
        base = best;
    }

    Signature getSignature() {
        return signature;
    }

    int getBit() {
        return bit;
    }

    boolean isRetired() {
        return retired;
    }

    /** Once this returns, the mirror sets its bit no more. */
    synchronized void retire() {
        retired = true;
        base = null;
    }

    private void setBits(long[] hashes, BitSet rows, boolean value) {
        for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
            directory.setBit(hashes[row], bit, value);
        }
    }

    // Answers on different connections overlap and arrive in any order, so each change is applied only at its position.
    private synchronized void applyChanges(CacheReport report) {
        if (position == ReuseFormat.NO_POSITION) {
            position = report.firstPosition();
        }
        long appliedCount = position - report.firstPosition();
        if (appliedCount >= 0 && appliedCount < report.changes().length) {
            directory.applyChanges(report.changes(), (int) appliedCount, bit);
            position = report.firstPosition() + report.changes().length;
            changeCount += report.changes().length - appliedCount;
        }
    }
}
