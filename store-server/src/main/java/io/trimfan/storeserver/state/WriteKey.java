package io.trimfan.storeserver.state;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One of {@link Keys} in a set of writes, in RocksDB's order. Hashing and sorting a log entry's keys mostly need only its fields. */
final class WriteKey implements Comparable<WriteKey> {
    private final byte[] bytes;

    /** The first 16 bytes, padded with zeros. */
    private final long firstWord;

    private final long secondWord;
    private final int hash;

    /** Takes ownership of {@code bytes}. */
    WriteKey(byte[] bytes) {
        this.bytes = bytes;
        ByteBuffer words = ByteBuffer.wrap(Arrays.copyOf(bytes, 2 * Long.BYTES));
        firstWord = words.getLong();
        secondWord = words.getLong();
        hash = Arrays.hashCode(bytes);
    }

    byte[] getBytes() {
        return bytes;
    }

    @Override
    public int compareTo(WriteKey other) {
        if (firstWord != other.firstWord) {
            return Long.compareUnsigned(firstWord, other.firstWord);
        }
        return secondWord != other.secondWord
                ? Long.compareUnsigned(secondWord, other.secondWord)
                : Arrays.compareUnsigned(bytes, other.bytes);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof WriteKey key && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
        return hash;
    }
}
