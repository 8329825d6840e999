package io.trimfan.stream.wire;

import java.util.Arrays;

/**
 * Some of the candidate IDs that one root was asked for during a tick, resident or not.
 *
 * @param requestedCount the number of all IDs that it was asked for
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record RequestSample(long requestedCount, long[] ids) {
    /** The limit on {@link ResidentSetStatus#sampleSize}, which bounds a frame to about 300 kB. */
    public static final int MAX_SIZE = 1 << 15;

    public void writeTo(WireWriter writer) {
        writer.writeVarint(requestedCount).writeVarint(ids.length);
        for (long id : ids) {
            writer.writeSigned(id);
        }
    }

    public static RequestSample readFrom(WireReader reader) {
        long requestedCount = reader.readInt();
        long[] ids = new long[reader.readIndex(MAX_SIZE + 1)];
        Arrays.setAll(ids, _ -> reader.readSigned());
        return new RequestSample(requestedCount, ids);
    }
}
