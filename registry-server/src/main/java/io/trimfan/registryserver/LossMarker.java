package io.trimfan.registryserver;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Records that this member has voted after a possible loss of changes, until the new epoch is committed. It survives a crash. */
final class LossMarker {
    private final Path dataDirectory;
    private final Path file;

    LossMarker(Path dataDirectory) {
        this.dataDirectory = dataDirectory;
        file = dataDirectory.resolve("new-epoch-required");
    }

    void createFile() throws IOException {
        Files.write(file, new byte[0]);
        try (FileChannel channel = FileChannel.open(dataDirectory)) {
            channel.force(true);
        }
    }

    boolean isPresent() {
        return Files.exists(file);
    }

    void deleteFile() throws IOException {
        Files.deleteIfExists(file);
    }
}
