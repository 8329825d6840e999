package io.trimfan.ingest.file;

import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A file to read.
 *
 * @param argumentIndex the index, among the paths that the user gave, of the one at or below which the file was found
 * @param orderIndex higher for a file that the user has declared to be newer. Names never decide that.
 */
public record InputFile(Path path, int argumentIndex, int orderIndex) {
    /** Whether reading {@code path} consumes its content. */
    public static boolean isPipe(Path path) {
        return path.startsWith("/dev/stdin")
                || path.startsWith("/dev/fd")
                || !(Files.isRegularFile(path) || Files.isDirectory(path));
    }

    /** Whether the rows of {@code later} may replace those of this file. */
    public boolean isOrderedBefore(InputFile later) {
        return orderIndex < later.orderIndex;
    }
}
