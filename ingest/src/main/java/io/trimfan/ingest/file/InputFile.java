package io.trimfan.ingest.file;

import java.nio.file.Path;

/** A file to read, which was found at or below the path with index {@code argumentIndex} among those that the user gave. */
public record InputFile(Path path, int argumentIndex) {
    /** Whether the user's arguments or the files' names say which of the two is newer. */
    public boolean isOrderedWith(InputFile other) {
        return argumentIndex != other.argumentIndex || PathOrder.isOrderSignificant(path, other.path);
    }
}
