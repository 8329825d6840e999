package io.trimfan.storeserver;

import static io.trimfan.storeserver.ReplicaFailures.indicatesDamage;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;
import org.rocksdb.RocksDBException;

final class ReplicaFailuresTest {
    @Test
    void aFailureOfTheEnvironmentIsNoDamage() {
        assertThat(List.of(
                        new NoClassDefFoundError("Database"),
                        new OutOfMemoryError(),
                        new AccessDeniedException("raft-meta"),
                        new FileSystemException("log_0-5", null, "Too many open files"),
                        new IOException("Disk quota exceeded"),
                        new RocksDBException("While open a file for appending: 000004.log: Read-only file system")))
                .noneMatch(cause -> indicatesDamage(new CompletionException(cause), false));
    }

    @Test
    void anIoErrorIsDamageOnlyWhileTheReplicaOpens() {
        for (Exception failure : List.of(
                new NoSuchFileException("000009.sst"),
                new IOException("Input/output error"),
                new RocksDBException("block checksum mismatch"))) {
            assertThat(indicatesDamage(failure, false)).isTrue();
            assertThat(indicatesDamage(failure, true)).isFalse();
        }
    }
}
