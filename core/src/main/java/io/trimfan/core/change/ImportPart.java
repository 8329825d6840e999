package io.trimfan.core.change;

import com.google.common.math.IntMath;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A part of an imported entity that is too large for a {@link ChangeBatch}. The shard imports the entity when the last part
 * arrives. In the change, the row is {@code bytes}, and the parameters are the big-endian int32 {@code index} and {@code count}.
 *
 * @param bytes a range of {@link StoredEntity#encode}
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record ImportPart(int index, int count, byte[] bytes) {
    /** Returns the changes that together have the effect of {@code importChange}. The last one has its outcome. */
    public static List<EntityChange> splitImport(EntityChange importChange, int partBytes) {
        byte[] entity = importChange.content().encode();
        int count = IntMath.divide(entity.length, partBytes, RoundingMode.CEILING);
        return IntStream.range(0, count)
                .mapToObj(index -> new EntityChange(
                        EntityChange.Kind.IMPORT_PART,
                        importChange.scope(),
                        importChange.id(),
                        new StoredEntity(
                                Arrays.copyOfRange(
                                        entity, index * partBytes, Math.min(entity.length, (index + 1) * partBytes)),
                                ByteBuffer.allocate(2 * Integer.BYTES)
                                        .putInt(index)
                                        .putInt(count)
                                        .array())))
                .toList();
    }

    public static ImportPart decode(EntityChange change) {
        ByteBuffer parameters = ByteBuffer.wrap(change.content().metadata());
        return new ImportPart(
                parameters.getInt(), parameters.getInt(), change.content().row());
    }
}
