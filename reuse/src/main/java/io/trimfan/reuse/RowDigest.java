package io.trimfan.reuse;

import io.trimfan.core.Bytes;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/** The first 128 bits of the SHA-256 of a payload's keys, in row order. Not thread-safe. */
public final class RowDigest {
    public static final int SIZE = 16;

    private final MessageDigest sha256 = createSha256();
    private byte[] keys = new byte[0];
    private int rowCount;

    public static MessageDigest createSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }

    /** Starts a digest, for which the key of every row must be set. */
    public void reset(int newRowCount) {
        rowCount = newRowCount;
        keys = Bytes.ensureCapacity(keys, (long) newRowCount * ReuseFormat.KEY_SIZE);
    }

    public void setKey(int row, long firstWord, long secondWord) {
        Bytes.setLong(keys, row * ReuseFormat.KEY_SIZE, firstWord);
        Bytes.setLong(keys, row * ReuseFormat.KEY_SIZE + Long.BYTES, secondWord);
    }

    public byte[] computeDigest() {
        sha256.update(keys, 0, rowCount * ReuseFormat.KEY_SIZE);
        return Arrays.copyOf(sha256.digest(), SIZE);
    }
}
