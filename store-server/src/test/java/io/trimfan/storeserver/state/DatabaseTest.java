package io.trimfan.storeserver.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.feature.Scope;
import io.trimfan.storeserver.config.RowOptions;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A batched read must never report a row that it could not read as absent. */
final class DatabaseTest {
    private static final int VALUE_BYTES = 1000;

    private final List<byte[]> keys = IntStream.range(0, 100)
            .mapToObj(index -> Keys.ofEntity(Scope.CANDIDATE, index))
            .toList();
    private final List<Throwable> failures = new ArrayList<>();

    @TempDir
    private Path directory;

    @AutoClose
    private Database database;

    @BeforeEach
    void fillDatabase() throws IOException {
        try (Database source = new Database(directory.resolve("source"), new RowOptions(0), failures::add)) {
            keys.forEach(key -> source.writeValues(Map.of(new WriteKey(key), new byte[VALUE_BYTES])));
            var _ = source.createCheckpoint(directory.resolve("rows"));
        }
        database = new Database(directory.resolve("rows"), new RowOptions(0), failures::add);
    }

    @Test
    void readPastTheLimitIsRefusedAndIsNoDiskFailure() {
        assertThatThrownBy(() -> database.readEntities(keys, 10 * VALUE_BYTES))
                .hasMessageContaining("more than the limit");
        assertThat(Arrays.asList(database.readEntities(keys, 100 * VALUE_BYTES + 1)))
                .hasSize(100)
                .doesNotContainNull();

        assertThatThrownBy(() -> database.readEntities(keys, 10 * VALUE_BYTES))
                .hasMessageContaining("more than the limit");
        assertThat(failures).isEmpty();
    }

    @Test
    void fetchWithASmallLimitDoesNotLoadALargeEntity() throws IOException {
        int largeBytes = 40 << 20;
        database.writeValues(Map.of(new WriteKey(keys.getFirst()), new byte[largeBytes]));
        var _ = database.createCheckpoint(directory.resolve("copy"));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        try (Database reopened = new Database(directory.resolve("copy"), new RowOptions(0), failures::add)) {
            for (Database target : List.of(database, reopened)) {
                long allocatedBytes = threads.getCurrentThreadAllocatedBytes();
                assertThatThrownBy(() -> target.readEntities(keys, 8 << 20))
                        .hasMessageContaining("more than the limit");
                assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBytes)
                        .isLessThan(largeBytes);
                assertThat(target.readEntities(keys, 2L * largeBytes)[0]).hasSize(largeBytes);

                target.writeValues(Map.of(new WriteKey(keys.getFirst()), new byte[VALUE_BYTES]));
                assertThat(target.readEntities(keys, 8 << 20)[0]).hasSize(VALUE_BYTES);
            }
        }
    }

    private RandomAccessFile openTable() throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve("rows"))) {
            return new RandomAccessFile(
                    files.filter(file -> file.toString().endsWith(".sst"))
                            .findAny()
                            .orElseThrow()
                            .toFile(),
                    "rw");
        }
    }

    @Test
    void damageToTheFilterOrTheIndexNeverHidesARow() throws IOException {
        byte[] original = new byte[32];
        try (RandomAccessFile table = openTable()) {
            for (long offset = (long) keys.size() * VALUE_BYTES;
                    offset + original.length <= table.length();
                    offset += original.length) {
                table.seek(offset);
                table.readFully(original);
                table.seek(offset);
                table.write(new byte[original.length]);
                for (byte[] key : keys) {
                    try {
                        assertThat(database.readValue(key))
                                .as("offset=%d", offset)
                                .hasSize(VALUE_BYTES);
                    } catch (TrimfanException e) {
                        assertThat(e).hasMessageContaining("disk failed");
                    }
                }
                table.seek(offset);
                table.write(original);
            }
        }
    }

    @Test
    void damageAfterOpeningFailsTheRead() throws IOException {
        try (RandomAccessFile table = openTable()) {
            table.seek(50 * VALUE_BYTES);
            table.writeLong(-1);
        }

        assertThatThrownBy(() -> database.readEntities(keys, Long.MAX_VALUE)).hasMessageContaining("disk failed");
        assertThat(failures).hasSize(1);
    }
}
