package io.trimfan.store.sqlite;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Where the file system gives a new file the inode number of the one just deleted, as ext4 does, only its creation time differs. */
class WalOwnerTest {
    private Path file;
    private Path walFile;

    @BeforeEach
    void createFilesOfAKilledProcess(@TempDir Path directory) throws IOException {
        file = Files.writeString(directory.resolve("live.db"), "rows");
        walFile = Files.writeString(directory.resolve("live.db-wal"), "changes");
        WalOwner.recordOwner(file);
    }

    @Test
    void databaseThatIsDeletedAndRestoredIsRefused() throws IOException {
        recreateFile(file);

        assertThatThrownBy(() -> WalOwner.checkOwner(file)).hasMessageContaining("live.db-wal is the log of");
    }

    @Test
    void copyWhoseLogHasTheSameInodeNumberIsAccepted() throws IOException {
        recreateFile(walFile);
        Files.move(Files.copy(file, file.resolveSibling("copy")), file, REPLACE_EXISTING);

        assertThatNoException().isThrownBy(() -> WalOwner.checkOwner(file));
    }

    @Test
    void logOfAMovedDatabaseIsNotGivenToANewOne() throws IOException {
        Files.move(file, file.resolveSibling("old.db"));
        assertThatThrownBy(() -> WalOwner.checkOwner(file)).hasMessageContaining("live.db-wal is the log of");

        Files.createFile(file);
        assertThatThrownBy(() -> WalOwner.checkOwner(file)).hasMessageContaining("live.db-wal is the log of");
    }

    @Test
    void recordHasThePermissionsOfTheDatabase() throws IOException {
        Path recordFile = file.resolveSibling("live.db-wal-owner");
        Files.delete(recordFile);
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-rw-rw-"));

        WalOwner.recordOwner(file);

        assertThat(Files.getPosixFilePermissions(recordFile)).isEqualTo(Files.getPosixFilePermissions(file));
    }

    @Test
    void concurrentOpenersLeaveOneValidRecord() throws Exception {
        Callable<Void> opener = () -> {
            WalOwner.recordOwner(file);
            return null;
        };
        try (ExecutorService executor = Executors.newFixedThreadPool(4)) {
            for (int round = 0; round < 200; round++) {
                Files.delete(file.resolveSibling("live.db-wal-owner"));
                for (Future<Void> result : executor.invokeAll(Collections.nCopies(4, opener))) {
                    result.get();
                }
            }
        }

        assertThat(file.getParent().toFile().list())
                .filteredOn(name -> !name.endsWith("-link"))
                .containsExactlyInAnyOrder("live.db", "live.db-wal", "live.db-wal-owner");
        recreateFile(file);
        assertThatThrownBy(() -> WalOwner.checkOwner(file)).hasMessageContaining("live.db-wal is the log of");
    }

    @Test
    void recordWithoutCreationTimesComparesInodeNumbers() throws IOException {
        WalOwner.writeRecord(file, /* hasTimes= */ false);
        WalOwner.checkOwner(file);

        Files.move(Files.copy(file, file.resolveSibling("copy")), file, REPLACE_EXISTING);

        assertThatThrownBy(() -> WalOwner.checkOwner(file)).hasMessageContaining("live.db-wal is the log of");
    }

    @Test
    void refusalSaysHowToKeepTheLogOfACopiedDatabase() throws IOException {
        Files.move(Files.copy(file, file.resolveSibling("copy")), file, REPLACE_EXISTING);
        Path recordFile = file.toRealPath().resolveSibling("live.db-wal-owner");
        assertThatThrownBy(() -> WalOwner.checkOwner(file)).hasMessageContaining("delete only " + recordFile);

        Files.delete(recordFile);

        assertThatNoException().isThrownBy(() -> WalOwner.checkOwner(file));
    }

    @Test
    void databaseThatIsDeletedAndRestoredIsRefusedWithoutCreationTimes() throws IOException {
        WalOwner.writeRecord(file, /* hasTimes= */ false);
        assertThat(Files.getAttribute(file, "unix:nlink")).isEqualTo(2);
        recreateFile(file);

        assertThatThrownBy(() -> WalOwner.checkOwner(file)).hasMessageContaining("live.db-wal is the log of");
    }

    @Test
    void closedStoreKeepsNoLink() throws IOException {
        WalOwner.writeRecord(file, /* hasTimes= */ false);
        Files.delete(walFile);

        WalOwner.deleteStaleRecord(file);

        assertThat(file.getParent().toFile().list()).containsExactly("live.db");
    }

    private static void recreateFile(Path path) throws IOException {
        byte[] content = Files.readAllBytes(path);
        Object creationTime = Files.getAttribute(path, "creationTime");
        // The file system's clock has ticks of some milliseconds.
        while (Files.getAttribute(path, "creationTime").equals(creationTime)) {
            Files.delete(path);
            Files.write(path, content);
        }
    }
}
