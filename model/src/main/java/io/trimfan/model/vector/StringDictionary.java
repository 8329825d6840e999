package io.trimfan.model.vector;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.math.IntMath;
import io.trimfan.core.Bytes;
import io.trimfan.model.tree.InputEncoding;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Equals {@link InputEncoding.StringCodes#encodeString} for UTF-8 bytes, without allocating a string. Immutable.
 *
 * <p>It is a hash table with linear probing, at most half full. Only the model's categories are inserted, so request
 * values cannot lengthen a probe sequence.
 */
final class StringDictionary {
    private static final long HASH_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    private final byte[] @Nullable [] categories;
    private final int[] codes;
    private final int maxLength;

    StringDictionary(InputEncoding.StringCodes encoding) {
        int slotCount = IntMath.ceilingPowerOfTwo(2 * encoding.codeByCategory().size() + 1);
        categories = new byte[slotCount][];
        codes = new int[slotCount];
        int longest = 0;
        for (Map.Entry<String, Integer> entry : encoding.codeByCategory().entrySet()) {
            byte[] category = entry.getKey().getBytes(UTF_8);
            int slot = findSlot(category, category.length);
            categories[slot] = category;
            codes[slot] = entry.getValue();
            longest = Math.max(longest, category.length);
        }
        maxLength = longest;
    }

    /** Returns the size in bytes of the longest category. */
    int getMaxLength() {
        return maxLength;
    }

    /** Returns the code of the string in {@code bytes[0, length)}, or NaN if it is not a category. */
    double encodeBytes(byte[] bytes, int length) {
        int slot = findSlot(bytes, length);
        return categories[slot] == null ? Double.NaN : codes[slot];
    }

    /** Returns the slot that holds the string, or else the empty slot where it belongs. */
    private int findSlot(byte[] bytes, int length) {
        int mask = categories.length - 1;
        for (int slot = computeHash(bytes, length) & mask; ; slot = (slot + 1) & mask) {
            byte[] category = categories[slot];
            if (category == null || Arrays.equals(category, 0, category.length, bytes, 0, length)) {
                return slot;
            }
        }
    }

    private static int computeHash(byte[] bytes, int length) {
        long hash = length;
        for (int offset = 0; offset < length; offset += Long.BYTES) {
            hash = (hash ^ Bytes.getBits(bytes, offset, (length - offset) * Byte.SIZE)) * HASH_MULTIPLIER;
            hash ^= hash >>> Integer.SIZE;
        }
        return (int) ((hash * HASH_MULTIPLIER) >>> Integer.SIZE);
    }
}
