package io.trimfan.registry.admin;

import com.google.common.hash.Hashing;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.DeploymentVersion1;
import io.trimfan.core.deployment.ModelArtifact;
import io.trimfan.core.deployment.Topology;
import io.trimfan.registry.storage.BlobStore;
import io.trimfan.registry.storage.ClusterRecord;
import io.trimfan.registry.storage.ModelManifest;
import io.trimfan.registry.storage.VerificationRecord;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiFunction;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;

/** A ZIP archive of the registry's records, its catalog, and each artifact as it was published. */
final class RegistryBackupFile implements Closeable {
    /** The top directory is the format version. */
    private static final String PREFIX = "trimfan-backup-v1/";

    private static final String INDEX = PREFIX + "index.json";
    private static final String CATALOG = PREFIX + "catalog.json";
    private static final String DEPLOYMENTS = PREFIX + "deployments-v2.json";
    private static final String VERIFICATIONS = PREFIX + "verifications.json";
    private static final String ARTIFACT = "artifact";
    private static final String SIGNATURE = "signature.json";

    record Index(
            ClusterRecord cluster,
            List<String> retiredFeatures,
            Topology topology,
            List<Deployment> deployments,
            List<ModelManifest> manifests) {}

    /** The stored index. Release 0.1 reads only this, and refuses unknown keys. */
    private record IndexVersion1(
            ClusterRecord cluster,
            List<String> retiredFeatures,
            Topology topology,
            List<DeploymentVersion1> deployments,
            List<ModelManifest> manifests) {
        static IndexVersion1 of(Index index) {
            return new IndexVersion1(
                    index.cluster,
                    index.retiredFeatures,
                    index.topology,
                    index.deployments.stream().map(DeploymentVersion1::of).toList(),
                    index.manifests);
        }
    }

    private final ZipFile archive;

    private RegistryBackupFile(ZipFile archive) {
        this.archive = archive;
    }

    /** {@code file} appears only once it is complete and on disk, and is never overwritten. */
    static void writeFile(
            Path file,
            Index index,
            List<VerificationRecord> verifications,
            Catalog catalog,
            BiFunction<String, String, ModelArtifact> artifacts)
            throws IOException {
        if (Files.exists(file)) {
            throw new TrimfanException(Code.FAILED_PRECONDITION, "%s already exists and was not overwritten", file);
        }
        Path directory = file.toAbsolutePath().resolveSibling("").toRealPath();
        Path temporaryFile = Files.createTempFile(directory, ".backup", ".tmp");
        try (FileOutputStream output = new FileOutputStream(temporaryFile.toFile());
                ZipOutputStream zip = new ZipOutputStream(new BufferedOutputStream(output))) {
            writeEntry(zip, INDEX, Json.toBytes(IndexVersion1.of(index)));
            writeEntry(zip, DEPLOYMENTS, Json.toBytes(index.deployments()));
            writeEntry(zip, VERIFICATIONS, Json.toBytes(verifications));
            writeEntry(zip, CATALOG, catalog.toJson());
            for (ModelManifest manifest : index.manifests()) {
                if (manifest.blobs() != null) {
                    ModelArtifact artifact = artifacts.apply(manifest.model(), manifest.version());
                    writeEntry(zip, toEntryName(manifest, ARTIFACT), artifact.content());
                    writeEntry(zip, toEntryName(manifest, SIGNATURE), Json.toBytes(artifact.signature()));
                }
            }
            zip.finish();
            zip.flush();
            output.getFD().sync();
            Files.move(temporaryFile, file);
            try (FileChannel channel = FileChannel.open(directory)) {
                channel.force(true);
            }
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    static RegistryBackupFile open(Path file) throws IOException {
        try {
            return new RegistryBackupFile(new ZipFile(file.toFile()));
        } catch (ZipException e) {
            throw new TrimfanException(
                    Code.DATA_LOSS, e, "%s is truncated or is not a backup: %s", file, e.getMessage());
        }
    }

    Index readIndex() throws IOException {
        Index index = Json.parse(readEntry(INDEX), Index.class, INDEX);
        if (archive.getEntry(DEPLOYMENTS) == null) {
            return index;
        }
        List<Deployment> deployments = List.of(Json.parse(readEntry(DEPLOYMENTS), Deployment[].class, DEPLOYMENTS));
        return new Index(index.cluster, index.retiredFeatures, index.topology, deployments, index.manifests);
    }

    /** A backup from release 0.1 has none. */
    List<VerificationRecord> readVerifications() throws IOException {
        return archive.getEntry(VERIFICATIONS) == null
                ? List.of()
                : List.of(Json.parse(readEntry(VERIFICATIONS), VerificationRecord[].class, VERIFICATIONS));
    }

    Catalog readCatalog() throws IOException {
        return Catalog.parse(readEntry(CATALOG));
    }

    ModelArtifact readArtifact(ModelManifest manifest) throws IOException {
        byte[] content = readEntry(toEntryName(manifest, ARTIFACT));
        checkChecksum(BlobStore.computeSha256(content).equals(manifest.sha256()), toEntryName(manifest, ARTIFACT));
        Signature signature = Json.parse(readEntry(toEntryName(manifest, SIGNATURE)), Signature.class, SIGNATURE);
        return new ModelArtifact(
                manifest.model(), manifest.version(), content, signature, manifest.resolveImportOptions());
    }

    @Override
    public void close() throws IOException {
        archive.close();
    }

    private byte[] readEntry(String name) throws IOException {
        ZipEntry entry = archive.getEntry(name);
        if (entry == null) {
            throw new TrimfanException(
                    Code.DATA_LOSS,
                    "%s has no entry %s: it is not a backup, or a later release wrote it",
                    archive.getName(),
                    name);
        }
        try (InputStream input = archive.getInputStream(entry)) {
            byte[] content = input.readNBytes(BlobStore.MAX_CONTENT_SIZE);
            // ZipFile does not verify checksums.
            checkChecksum(Hashing.crc32().hashBytes(content).padToLong() == entry.getCrc(), name);
            return content;
        }
    }

    private void checkChecksum(boolean isMatch, String name) {
        if (!isMatch) {
            throw new TrimfanException(
                    Code.DATA_LOSS, "%s is corrupt: %s has the wrong checksum", archive.getName(), name);
        }
    }

    private static void writeEntry(ZipOutputStream zip, String name, byte[] content) throws IOException {
        zip.putNextEntry(new ZipEntry(name));
        zip.write(content);
    }

    private static String toEntryName(ModelManifest manifest, String fileName) {
        return PREFIX + String.join("/", "models", manifest.model(), manifest.version(), fileName);
    }
}
