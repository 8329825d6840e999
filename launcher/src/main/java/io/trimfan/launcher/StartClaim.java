package io.trimfan.launcher;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/**
 * The right of a failed start to clean up. It ends when another start of the cluster begins or succeeds, because users may
 * rely on that one's nodes and data.
 */
record StartClaim(ClusterDirectory directory, UUID id) {
    /** Ends every earlier claim. */
    static StartClaim acquire(ClusterDirectory directory) {
        StartClaim claim = new StartClaim(directory, UUID.randomUUID());
        claim.runLocked(() -> YamlFiles.write(claim.getFile(), claim.id));
        return claim;
    }

    /** Ends the claims of other starts that are still running. */
    void recordSuccess() {
        runLocked(() -> YamlFiles.write(getFile(), id));
    }

    void runIfHeld(Runnable cleanUp) {
        if (Files.exists(getFile())) {
            runLocked(() -> {
                if (YamlFiles.read(getFile(), UUID.class).equals(id)) {
                    cleanUp.run();
                }
            });
        }
    }

    private void runLocked(Runnable action) {
        FileLocks.runLocked(directory.getStateDirectory().resolve("start.lock"), action);
    }

    private Path getFile() {
        return directory.getStateDirectory().resolve("start.yaml");
    }
}
