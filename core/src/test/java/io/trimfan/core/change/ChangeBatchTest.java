package io.trimfan.core.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.RowFormat;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

final class ChangeBatchTest {
    @Property(seed = "1", tries = 200)
    void decodesWhatItEncodes(@ForAll long id, @ForAll byte[] row, @ForAll byte[] metadata) {
        ChangeBatch batch = createBatch(id, new StoredEntity(row, metadata));

        assertThat(ChangeBatch.decode(ByteBuffer.wrap(batch.encode())))
                .usingRecursiveComparison()
                .isEqualTo(batch);
    }

    @Property(seed = "1")
    void aDamagedBatchIsRefusedOrDecodesToItself(@ForAll int offset, @ForAll byte value) {
        byte[] bytes = createBatch(1, StoredEntity.ofRow(new byte[3])).encode();
        bytes[Math.floorMod(offset, bytes.length)] = value;

        try {
            assertThat(ChangeBatch.decode(ByteBuffer.wrap(bytes)).encode()).isEqualTo(bytes);
        } catch (TrimfanException e) {
            assertThat(e.getCode()).isEqualTo(Code.INVALID_ARGUMENT);
        }
    }

    @Property(seed = "1", tries = 200)
    void anEntityKeepsItsRowAndMetadata(@ForAll boolean hasRow, @ForAll byte[] metadata) {
        StoredEntity entity = new StoredEntity(hasRow ? RowFormat.encode(5, List.of()) : new byte[0], metadata);

        assertThat(StoredEntity.decode(entity.encode()))
                .usingRecursiveComparison()
                .isEqualTo(entity);
    }

    private static ChangeBatch createBatch(long id, StoredEntity entity) {
        return new ChangeBatch(
                new UUID(id, 2),
                5,
                3,
                List.of(entity.metadata()),
                List.of(EntityChange.ofImport(Scope.USER, id, entity), EntityChange.ofDeletion(Scope.CANDIDATE, id)));
    }
}
