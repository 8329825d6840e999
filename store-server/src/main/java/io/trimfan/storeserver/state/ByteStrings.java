package io.trimfan.storeserver.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** The encoding of a list of byte strings: each follows its big-endian int32 length. */
public final class ByteStrings {
    private ByteStrings() {}

    public static byte[] join(List<byte[]> strings) {
        ByteBuffer buffer = ByteBuffer.allocate(strings.stream()
                .mapToInt(string -> Integer.BYTES + string.length)
                .sum());
        strings.forEach(string -> buffer.putInt(string.length).put(string));
        return buffer.array();
    }

    /** Consumes {@code buffer}, and returns views of it. */
    public static List<ByteBuffer> split(ByteBuffer buffer) {
        List<ByteBuffer> strings = new ArrayList<>();
        while (buffer.hasRemaining()) {
            int length = buffer.getInt();
            strings.add(buffer.slice(buffer.position(), length));
            buffer.position(buffer.position() + length);
        }
        return strings;
    }
}
