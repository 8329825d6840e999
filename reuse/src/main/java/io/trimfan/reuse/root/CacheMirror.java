package io.trimfan.reuse.root;

import io.trimfan.reuse.CacheReport;
import io.trimfan.reuse.ReuseFormat;
import java.util.BitSet;

/**
 * What a root believes one leaf holds for one signature. It learns from the root's own frames, and from the leaf's journal of
 * what all roots have inserted and evicted. Thread-safe.
 */
public final class CacheMirror {
    /** The bit of a mirror for which the directory has no room. Every row is unknown to it. */
    static final int NO_BIT = -1;

    private static final double SAMPLE_WEIGHT = 0.25;

    private final RowDirectory directory;
    private final int bit;
    private volatile long position;
    private volatile double unknownHitCount;
    private volatile boolean retired;
    volatile long lastUseNanos;

    CacheMirror(RowDirectory directory, int bit) {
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

    /** Returns how many unknown rows per frame the leaf has lately turned out to hold, as it does after a root's restart. */
    public double getUnknownHitCount() {
        return unknownHitCount;
    }

    /** Starts the record of a frame that has {@code inlineRows}, and only the hashes of the other rows. */
    public SentRows recordFrame(RowKeys keys, BitSet unknownRows, BitSet inlineRows) {
        return new SentRows(
                this, keys.getHashes(), keys.getUncacheableRows(), unknownRows, inlineRows, position, false);
    }

    /** Like {@link #recordFrame}, for a frame with the rows that the leaf has just named as missing. */
    public SentRows recordRepair(RowKeys keys, BitSet inlineRows) {
        return new SentRows(this, keys.getHashes(), keys.getUncacheableRows(), inlineRows, inlineRows, position, true);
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

    int getBit() {
        return bit;
    }

    boolean isRetired() {
        return retired;
    }

    /** Once this returns, the mirror sets its bit no more. */
    synchronized void retire() {
        retired = true;
    }

    private void setBits(long[] hashes, BitSet rows, boolean value) {
        for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
            directory.setBit(hashes[row], bit, value);
        }
    }

    // Answers on different connections overlap and arrive in any order, so each change is applied only at its position.
    private void applyChanges(CacheReport report) {
        if (position == ReuseFormat.NO_POSITION) {
            position = report.firstPosition();
        }
        long appliedCount = position - report.firstPosition();
        if (appliedCount >= 0 && appliedCount < report.changes().length) {
            directory.applyChanges(report.changes(), (int) appliedCount, bit);
            position = report.firstPosition() + report.changes().length;
        }
    }
}
