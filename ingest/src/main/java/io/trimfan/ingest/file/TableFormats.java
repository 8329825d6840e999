package io.trimfan.ingest.file;

import static io.trimfan.core.TrimfanException.invalidArgument;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the data files of table formats that have a transaction log. Only the log says which files and rows are
 * current, so reading the files would load superseded, deleted and uncommitted rows. Not thread-safe.
 */
final class TableFormats {
    private static final Pattern HIVE_ACID_DIRECTORY = Pattern.compile("(base|(delete_)?delta_\\d{7,})_\\d{7,}(_.*)?");
    private static final Pattern DUCKLAKE_FILE = Pattern.compile("ducklake-[-0-9a-f]{36}.*\\.parquet");

    private final Set<Path> checkedPaths = new HashSet<>();

    /** Checks every ancestor too, because a shell pattern or a partition's directory selects files without the log. */
    void checkOutsideTable(Path file) throws IOException {
        if (!Files.isRegularFile(file)) {
            return; // A pipe has no directory.
        }
        for (Path path = file.toRealPath(); path != null && checkedPaths.add(path); path = path.getParent()) {
            String format = findFormat(path);
            if (format != null) {
                throw invalidArgument(
                        "%s is in the %s table format, whose data files may hold superseded and deleted rows; export"
                                + " the table's current version as Parquet to another directory, and read that",
                        path, format);
            }
        }
    }

    private static @Nullable String findFormat(Path path) throws IOException {
        String name = String.valueOf(path.getFileName());
        if (!Files.isDirectory(path)) {
            return DUCKLAKE_FILE.matcher(name).matches() ? "DuckLake" : null;
        } else if (Files.isDirectory(path.resolve("_delta_log"))) {
            return "Delta Lake";
        } else if (hasEntry(path.resolve("metadata"), "{v,[0-9]}[0-9]*.metadata.json{,.gz}")) {
            return "Apache Iceberg";
        } else if (Files.isDirectory(path.resolve(".hoodie"))) {
            return "Apache Hudi";
        } else if (hasEntry(path.resolve("snapshot"), "snapshot-*") && Files.exists(path.resolve("schema/schema-0"))) {
            return "Apache Paimon";
        } else if (hasEntry(path.resolve("_versions"), "*.manifest")) {
            return "Lance";
        } else if (Files.isDirectory(path.resolve("_spark_metadata"))) {
            return "Spark Structured Streaming";
        }
        boolean isHiveAcid =
                HIVE_ACID_DIRECTORY.matcher(name).matches() && (name.contains("delta_") || name.startsWith("base_0"));
        return isHiveAcid ? "Hive ACID" : null;
    }

    private static boolean hasEntry(Path directory, String glob) throws IOException {
        if (!Files.isDirectory(directory) || !Files.isReadable(directory)) {
            return false;
        }
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory, glob)) {
            return entries.iterator().hasNext();
        }
    }
}
