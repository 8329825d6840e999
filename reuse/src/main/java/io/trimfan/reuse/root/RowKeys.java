package io.trimfan.reuse.root;

import io.trimfan.core.Bytes;
import io.trimfan.reuse.ReuseFormat;
import io.trimfan.reuse.RowDigest;
import java.nio.ByteBuffer;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The hashes and the digest of a payload's rows. Signatures with the same candidates and groups share them. Not thread-safe. */
public final class RowKeys {
    private final long[] firstWords;
    private final long[] secondWords;
    private final long[] hashes;
    private final byte[] packedHashes;
    private final byte[] digest;
    private final BitSet uncacheableRows = new BitSet(0);
    private long @Nullable [][] holders;

    /** Takes ownership of the two words of each row's {@linkplain KeySource key}. */
    public RowKeys(long[] firstWords, long[] secondWords, RowDigest rowDigest) {
        this.firstWords = firstWords;
        this.secondWords = secondWords;
        hashes = new long[firstWords.length];
        packedHashes = new byte[hashes.length * ReuseFormat.HASH_SIZE + Long.BYTES];
        rowDigest.reset(hashes.length);
        for (int row = 0; row < hashes.length; row++) {
            hashes[row] = ReuseFormat.hashKey(firstWords[row], secondWords[row]);
            Bytes.setLong(packedHashes, row * ReuseFormat.HASH_SIZE, hashes[row]);
            rowDigest.setKey(row, firstWords[row], secondWords[row]);
            if (secondWords[row] == ReuseFormat.UNCACHEABLE) {
                uncacheableRows.set(row);
            }
        }
        digest = rowDigest.computeDigest();
    }

    public int getRowCount() {
        return hashes.length;
    }

    /** Returns the rows that must be inline in every payload. Callers must not modify it. */
    public BitSet getUncacheableRows() {
        return uncacheableRows;
    }

    long[] getHashes() {
        return hashes;
    }

    /** Looks the rows up once for all leaves. */
    long[][] getHolders(RowDirectory directory) {
        if (holders == null) {
            holders = directory.findHolders(hashes);
        }
        return holders;
    }

    void writeKey(int row, byte[] target, int offset) {
        Bytes.setLong(target, offset, firstWords[row]);
        Bytes.setLong(target, offset + Long.BYTES, secondWords[row]);
    }

    void writeDigest(ByteBuffer target) {
        target.put(digest);
    }

    void writeHashes(BitSet inlineRows, ByteBuffer target) {
        for (int from = inlineRows.nextClearBit(0); from < hashes.length; ) {
            int next = inlineRows.nextSetBit(from);
            int to = next < 0 ? hashes.length : next;
            target.put(packedHashes, from * ReuseFormat.HASH_SIZE, (to - from) * ReuseFormat.HASH_SIZE);
            from = inlineRows.nextClearBit(to);
        }
    }
}
