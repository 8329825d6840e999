package io.trimfan.core.change;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of {@link RowTransition#encodeAll}. A store node sends each change to every root, so it never decodes them. */
@SuppressWarnings("ArrayRecordComponent") // Nobody modifies the array.
public record EncodedTransitions(byte[] bytes) {
    public static final EncodedTransitions EMPTY = of(List.of());

    public static EncodedTransitions of(List<RowTransition> transitions) {
        return new EncodedTransitions(RowTransition.encodeAll(transitions));
    }

    /** Consumes the encoded {@code lists}, and returns their concatenation. */
    public static EncodedTransitions joinLists(List<ByteBuffer> lists) {
        int count = lists.stream().mapToInt(RowTransition::readCount).sum();
        int byteCount = lists.stream().mapToInt(ByteBuffer::remaining).sum();
        ByteBuffer joined = ByteBuffer.allocate(Integer.BYTES + byteCount).putInt(count);
        lists.forEach(joined::put);
        return new EncodedTransitions(joined.array());
    }

    public List<RowTransition> decode() {
        return RowTransition.decodeAll(ByteBuffer.wrap(bytes));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof EncodedTransitions transitions && Arrays.equals(bytes, transitions.bytes);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bytes);
    }
}
