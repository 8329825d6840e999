package io.trimfan.ingest.transfer;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.store.backend.StoreScan;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The data of a backup. Big-endian: an int32 count of layouts and their JSON, then pages, the last of which is empty. A page
 * is an int32 count of entities, each a uint8 that is 1 for a candidate, an int64 ID, the row and the metadata. Every byte
 * string follows its int32 length.
 */
final class FeatureBackupFile implements StoreScan {
    private final DataInputStream input;
    private final List<GroupLayout> layouts = new ArrayList<>();

    /** Opens a file whose checksum has been verified. */
    FeatureBackupFile(Path file) {
        try {
            input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)));
            for (int count = input.readInt(); count > 0; count--) {
                layouts.add(GroupLayout.parse(readBytes()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Encodes {@code layouts} and the entities of {@code scan}, and passes the bytes to {@code sink}. */
    static EntityCounts encodeScan(List<GroupLayout> layouts, StoreScan scan, Consumer<byte[]> sink) {
        ByteArrayDataOutput header = ByteStreams.newDataOutput();
        header.writeInt(layouts.size());
        layouts.forEach(layout -> writeBytes(header, layout.toJson()));
        sink.accept(header.toByteArray());
        EntityCounts counts = EntityCounts.drainScan(scan, page -> sink.accept(encodePage(page)));
        sink.accept(encodePage(List.of()));
        return counts;
    }

    private static byte[] encodePage(List<EntityChange> page) {
        ByteArrayDataOutput output = ByteStreams.newDataOutput();
        output.writeInt(page.size());
        for (EntityChange entity : page) {
            output.writeBoolean(entity.scope() == Scope.CANDIDATE);
            output.writeLong(entity.id());
            writeBytes(output, entity.content().row());
            writeBytes(output, entity.content().metadata());
        }
        return output.toByteArray();
    }

    private static void writeBytes(ByteArrayDataOutput output, byte[] bytes) {
        output.writeInt(bytes.length);
        output.write(bytes);
    }

    private byte[] readBytes() throws IOException {
        return input.readNBytes(input.readInt());
    }

    @Override
    public List<GroupLayout> readLayouts() {
        return layouts;
    }

    @Override
    public List<EntityChange> readEntities() {
        try {
            List<EntityChange> page = new ArrayList<>();
            for (int count = input.readInt(); count > 0; count--) {
                page.add(EntityChange.ofImport(
                        input.readBoolean() ? Scope.CANDIDATE : Scope.USER,
                        input.readLong(),
                        new StoredEntity(readBytes(), readBytes())));
            }
            return page;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public boolean hasStoreChanged() {
        return false;
    }

    @Override
    public void close() {
        try {
            input.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
