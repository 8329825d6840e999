package io.trimfan.ingest.transfer;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.store.backend.StoreScan;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** A backup: a {@link FeatureBackupFile}, and a manifest that is written last and so marks the backup as complete. */
record BackupDirectory(Path directory) {
    private static final int FORMAT_VERSION = 1;
    private static final String DATA_FILE = "entities.bin";
    private static final String MANIFEST_FILE = "manifest.json";

    record Manifest(int formatVersion, String createdAt, EntityCounts counts, String sha256) {}

    /** Writes {@code scan}, and calls {@code validator} with what it reads back before it writes the manifest. */
    EntityCounts writeBackup(StoreScan scan, Consumer<StoreScan> validator) throws IOException {
        if (!MoreFiles.listFiles(Files.createDirectories(directory)).isEmpty()) {
            throw invalidArgument("the backup directory %s is not empty", directory);
        }
        String createdAt = Instant.now().toString();
        List<GroupLayout> layouts = scan.readLayouts();
        Manifest manifest = writeData(layouts, scan, createdAt);
        // A scan without a snapshot also returns the rows of groups that were first written meanwhile.
        List<GroupLayout> finalLayouts = scan.readLayouts();
        if (!Set.copyOf(layouts).containsAll(finalLayouts)) {
            Path draft = Files.move(directory.resolve(DATA_FILE), directory.resolve(DATA_FILE + ".draft"));
            try (StoreScan entities = new FeatureBackupFile(draft)) {
                manifest = writeData(finalLayouts, entities, createdAt);
            }
            Files.delete(draft);
        }
        verifyChecksum(manifest);
        try (StoreScan written = openScan()) {
            validator.accept(written);
        }
        syncFile(Files.write(directory.resolve(MANIFEST_FILE), Json.toBytes(manifest)));
        syncFile(directory);
        return manifest.counts();
    }

    private Manifest writeData(List<GroupLayout> layouts, StoreScan scan, String createdAt) throws IOException {
        Hasher hasher = Hashing.sha256().newHasher();
        EntityCounts counts;
        try (OutputStream output = Files.newOutputStream(directory.resolve(DATA_FILE), StandardOpenOption.CREATE_NEW)) {
            counts = FeatureBackupFile.encodeScan(layouts, scan, bytes -> {
                hasher.putBytes(bytes);
                try {
                    output.write(bytes);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }
        syncFile(directory.resolve(DATA_FILE));
        return new Manifest(FORMAT_VERSION, createdAt, counts, hasher.hash().toString());
    }

    /** Throws unless the backup is complete, undamaged and in this release's format. */
    void verifyBackup() throws IOException {
        Path file = directory.resolve(MANIFEST_FILE);
        if (!Files.exists(file)) {
            throw invalidArgument("%s is not a complete backup: it has no %s", directory, MANIFEST_FILE);
        }
        byte[] json = Files.readAllBytes(file);
        int version = Json.MAPPER.readTree(json).path("format_version").asInt();
        if (version != FORMAT_VERSION) {
            throw invalidArgument(
                    "the backup %s has format_version=%d, expected %d", directory, version, FORMAT_VERSION);
        }
        verifyChecksum(Json.parse(json, Manifest.class, file.toString()));
    }

    StoreScan openScan() {
        return new FeatureBackupFile(directory.resolve(DATA_FILE));
    }

    private void verifyChecksum(Manifest manifest) throws IOException {
        Path file = directory.resolve(DATA_FILE);
        String sha256 = MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString();
        if (!sha256.equals(manifest.sha256())) {
            throw new TrimfanException(
                    Code.DATA_LOSS,
                    "%s is damaged or incomplete: it has sha256=%s, expected %s",
                    file,
                    sha256,
                    manifest.sha256());
        }
    }

    private static void syncFile(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            channel.force(true);
        }
    }
}
