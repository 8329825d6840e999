package io.trimfan.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.trimfan.core.Json;
import io.trimfan.transport.Message.DesiredState;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link DesiredState} as JSON. Each change of a deployment is sent and received on hundreds of connections at once, on serving
 * threads, so a process remembers the latest conversion in either direction. Thread-safe: a race only repeats a conversion.
 */
final class DesiredStateCodec {
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Conversion(DesiredState state, byte[] json) {}

    private static volatile @Nullable Conversion latestWrite;
    private static volatile @Nullable Conversion latestRead;

    private DesiredStateCodec() {}

    static void writeState(ByteBuf output, DesiredState state) {
        Conversion conversion = latestWrite;
        if (conversion == null || !conversion.state.equals(state)) {
            conversion = new Conversion(state, Json.toBytes(state));
            latestWrite = conversion;
        }
        output.writeBytes(conversion.json);
    }

    /** Reads a state that extends to the end of {@code input}. */
    static DesiredState readState(ByteBuf input) {
        byte[] json = ByteBufUtil.getBytes(input);
        Conversion conversion = latestRead;
        if (conversion == null || !Arrays.equals(conversion.json, json)) {
            conversion = new Conversion(Json.parse(json, DesiredState.class, "DesiredState"), json);
            latestRead = conversion;
        }
        return conversion.state;
    }
}
