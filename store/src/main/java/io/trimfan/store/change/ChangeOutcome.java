package io.trimfan.store.change;

import java.util.List;
import java.util.stream.IntStream;

/** What a change did. The ordinals are stored and sent, so new constants go last. */
public enum ChangeOutcome {
    /** The change was applied to an entity that had no row. */
    APPLIED_TO_ABSENT,
    /** The change was applied to an entity that had a row. */
    APPLIED_TO_EXISTING;

    private static final List<ChangeOutcome> VALUES = List.of(values());

    /** Returns one byte per outcome. */
    public static byte[] encodeAll(List<ChangeOutcome> outcomes) {
        byte[] bytes = new byte[outcomes.size()];
        for (int index = 0; index < bytes.length; index++) {
            bytes[index] = (byte) VALUES.indexOf(outcomes.get(index));
        }
        return bytes;
    }

    public static List<ChangeOutcome> decodeAll(byte[] bytes) {
        return IntStream.range(0, bytes.length)
                .mapToObj(index -> VALUES.get(bytes[index]))
                .toList();
    }
}
