package io.trimfan.core.testing;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Seeded corruption of valid inputs, for fuzzing parsers. */
public final class Mutations {
    private static final int[] BOUNDARY_INTEGERS = {0, 1, -1, 65_537, 1 << 29, Integer.MAX_VALUE, Integer.MIN_VALUE};

    private Mutations() {}

    /** Returns a copy that is truncated or extended, or has a flipped bit or an int32 replaced by a boundary value. */
    public static byte[] mutateBytes(byte[] original, SplittableRandom random) {
        if (original.length == 0 || random.nextInt(4) == 0) {
            int length = random.nextBoolean()
                    ? random.nextInt(original.length + 1)
                    : original.length + random.nextInt(-9, 10);
            return Arrays.copyOf(original, Math.max(length, 0));
        }
        byte[] bytes = original.clone();
        int offset = random.nextInt(random.nextBoolean() ? bytes.length : Math.min(bytes.length, 32));
        if (random.nextBoolean()) {
            bytes[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            return bytes;
        }
        int value = BOUNDARY_INTEGERS[random.nextInt(BOUNDARY_INTEGERS.length)];
        for (int index = 0; index < Integer.BYTES && offset + index < bytes.length; index++) {
            bytes[offset + index] = (byte) (value >>> (index * Byte.SIZE));
        }
        return bytes;
    }
}
