package io.trimfan.storeserver.state;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.primitives.Bytes;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.ImportPart;
import io.trimfan.core.change.StoredEntity;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stores the {@link ImportPart}s of the entity that each writer is importing, until the last one arrives. */
final class ImportParts {
    private ImportParts() {}

    /** Returns the import of the whole entity if {@code change} is its last part, and otherwise null. */
    static @Nullable EntityChange addPart(
            Transaction transaction, byte[] writerKey, EntityChange change, int ruleVersion) {
        ImportPart part = ImportPart.decode(change);
        if (part.index() == 0) {
            deleteParts(transaction, writerKey);
        }
        transaction.writeValue(Keys.ofImportPart(writerKey, part.index()), part.bytes());
        if (part.index() != part.count() - 1) {
            return null;
        }
        List<byte[]> parts = new ArrayList<>();
        int maxBytes = ruleVersion >= 3 ? StoredEntity.MAX_TRANSFER_BYTES : StoredEntity.MAX_BYTES;
        long byteCount = 0;
        for (int index = 0; index < part.count(); index++) {
            byte[] bytes = transaction.readValue(Keys.ofImportPart(writerKey, index));
            if (bytes == null || byteCount > maxBytes) {
                throw invalidArgument(
                        "the import of %s id=%d lacks part %d, or has more than %d bytes",
                        change.scope(), change.id(), index, maxBytes);
            }
            parts.add(bytes);
            byteCount += bytes.length;
        }
        deleteParts(transaction, writerKey);
        return EntityChange.ofImport(
                change.scope(), change.id(), StoredEntity.decode(Bytes.concat(parts.toArray(byte[][]::new))));
    }

    static void deleteParts(Transaction transaction, byte[] writerKey) {
        for (int index = 0; transaction.readValue(Keys.ofImportPart(writerKey, index)) != null; index++) {
            transaction.deleteKey(Keys.ofImportPart(writerKey, index));
        }
    }
}
