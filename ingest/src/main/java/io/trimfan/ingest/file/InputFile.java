package io.trimfan.ingest.file;

import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A file to read.
 *
 * @param argumentIndex the index, among the paths that the user gave, of the one at or below which the file was found
 * @param sortedRunIndex equal for consecutive arguments in alphabetical order, which one shell wildcard may have produced
 */
public record InputFile(Path path, int argumentIndex, int sortedRunIndex) {
    /** Whether reading {@code path} consumes its content. */
    public static boolean isPipe(Path path) {
        return path.startsWith("/dev/stdin")
                || path.startsWith("/dev/fd")
                || !(Files.isRegularFile(path) || Files.isDirectory(path));
    }

    /** Whether the user's arguments or the files' names say that {@code later}, which is read later, is newer. */
    public boolean isOrderedBefore(InputFile later) {
        return sortedRunIndex != later.sortedRunIndex || PathOrder.isOlderByName(path, later.path);
    }
}
