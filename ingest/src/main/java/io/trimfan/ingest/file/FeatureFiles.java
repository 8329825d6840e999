package io.trimfan.ingest.file;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.common.base.Throwables;
import com.google.common.collect.Streams;
import io.trimfan.core.JsonErrors;
import io.trimfan.core.TrimfanException;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Finds and opens feature files. */
public final class FeatureFiles {
    private static final int FORMAT_PREFIX_LENGTH = 4096;

    private FeatureFiles() {}

    /**
     * Replaces each directory by the files below it, sorted by path. Names that start with a dot or an underscore
     * are skipped unless they are partitions, as in Spark.
     *
     * @param isOrdered whether each of {@code paths} is newer than those before it. Otherwise only a pipe has such an order.
     */
    public static List<InputFile> listFiles(List<Path> paths, boolean isOrdered) throws IOException {
        List<InputFile> files = new ArrayList<>();
        int orderIndex = 0;
        for (int index = 0; index < paths.size(); index++) {
            Path path = paths.get(index);
            if (index > 0 && (isOrdered || InputFile.isPipe(path) || InputFile.isPipe(paths.get(index - 1)))) {
                orderIndex++;
            }
            try (Stream<Path> entries = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
                List<Path> found = entries.filter(
                                entry -> !Files.isDirectory(entry) && !isHidden(path.relativize(entry)))
                        .sorted()
                        .toList();
                if (found.isEmpty()) {
                    throw invalidArgument("directory %s contains no feature files", path);
                }
                for (Path file : found) {
                    files.add(new InputFile(file, index, orderIndex));
                }
            }
        }
        TableFormats tableFormats = new TableFormats();
        for (InputFile file : files) {
            tableFormats.checkOutsideTable(file.path());
        }
        return files;
    }

    private static boolean isHidden(Path relativePath) {
        return Streams.stream(relativePath)
                .map(Path::toString)
                .anyMatch(name -> name.startsWith(".") || (name.startsWith("_") && !name.contains("=")));
    }

    /** Opens a JSON Lines, CSV or Parquet file, recognized by its content. */
    public static FeatureFileReader openFile(Path file, ReadOptions options, ColumnResolver resolver)
            throws IOException {
        PartitionColumns partitionColumns = new PartitionColumns(file, resolver, options.csvStrings());
        return partitionColumns.addValues(openReader(file, options, partitionColumns));
    }

    private static FeatureFileReader openReader(Path file, ReadOptions options, ColumnResolver resolver)
            throws IOException {
        TextInput input = TextInput.open(file);
        try {
            String prefix = input.peekText(FORMAT_PREFIX_LENGTH).stripLeading();
            if (prefix.startsWith(ParquetReader.MAGIC)) {
                input.close();
                if (!Files.isRegularFile(file)) {
                    throw invalidArgument("Parquet cannot be read from a pipe");
                }
                return ParquetReader.open(file, options, resolver);
            }
            if (prefix.isEmpty() || prefix.startsWith("{") || prefix.startsWith("[")) {
                return new JsonLinesReader(file, input, resolver);
            }
            return new CsvReader(file, input, options, resolver);
        } catch (IOException | RuntimeException e) {
            input.close();
            throw e;
        }
    }

    /** Returns the error for a file that cannot be read any further. */
    public static TrimfanException createReadError(Path file, Exception failure) {
        Throwable root = Throwables.getRootCause(failure);
        String cause = switch (root) {
            case TrimfanException _ -> root.getMessage();
            case JsonProcessingException e -> "the file's metadata is corrupt: " + JsonErrors.describeCause(e);
            default ->
                "the file is corrupt or unreadable: "
                        + requireNonNullElse(root.getMessage(), "its content is incomplete");
        };
        return new TrimfanException(TrimfanException.Code.INVALID_ARGUMENT, failure, "%s: %s", file, cause);
    }
}
