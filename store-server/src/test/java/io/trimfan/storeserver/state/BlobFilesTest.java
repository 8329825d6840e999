package io.trimfan.storeserver.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.core.feature.Scope;
import io.trimfan.storeserver.config.RowOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class BlobFilesTest {
    private static final RowOptions OPTIONS = new RowOptions(0, 50);
    private static final byte[] KEY = Keys.ofEntity(Scope.USER, 1);

    private final List<Throwable> failures = new ArrayList<>();

    @TempDir
    private Path directory;

    @Test
    void everyFlippedBitAndEveryTruncationIsFound() throws IOException {
        Path file = createBlobFile();
        byte[] content = Files.readAllBytes(file);
        List<Integer> valueSizes = new ArrayList<>();
        BlobFiles.verifyFile(file, (_, valueBytes) -> valueSizes.add(valueBytes));
        assertThat(valueSizes).containsExactlyInAnyOrder(60, 70);

        for (int offset = 0; offset < content.length; offset++) {
            byte[] flipped = content.clone();
            flipped[offset] ^= (byte) (1 << (offset % Byte.SIZE));
            for (byte[] damaged : List.of(flipped, Arrays.copyOf(content, offset))) {
                Files.write(file, damaged);
                assertThatThrownBy(() -> BlobFiles.verifyFile(file, (_, _) -> {}), "offset=%d", offset)
                        .isInstanceOf(IOException.class);
            }
        }
    }

    @Test
    void databaseWithADamagedBlobFileDoesNotOpen() throws IOException {
        damageValues(createBlobFile());

        assertThatThrownBy(this::openRows).hasMessageContaining("the rows are damaged");
    }

    @Test
    void databaseWithoutItsBlobFileDoesNotOpen() throws IOException {
        Files.delete(createBlobFile());

        assertThatThrownBy(this::openRows).isInstanceOf(IOException.class).hasMessageContaining(".blob");
    }

    @Test
    void damageAfterOpeningFailsTheRead() throws IOException {
        Path file = createBlobFile();
        try (Database rows = openRows()) {
            damageValues(file);

            assertThatThrownBy(() -> rows.readEntities(List.of(KEY), Long.MAX_VALUE))
                    .hasMessageContaining("disk failed");
            assertThat(failures).hasSize(1);
        }
    }

    private Database openRows() throws IOException {
        return new Database(directory.resolve("rows"), OPTIONS, failures::add);
    }

    private Path createBlobFile() throws IOException {
        try (Database source = new Database(directory.resolve("source"), OPTIONS, failures::add)) {
            source.writeValues(
                    Map.of(new WriteKey(KEY), new byte[60], new WriteKey(Keys.ofEntity(Scope.USER, 2)), new byte[70]));
            var _ = source.createCheckpoint(directory.resolve("rows"));
        }
        return SnapshotFiles.listFiles(directory.resolve("rows")).stream()
                .filter(file -> file.toString().endsWith(BlobFiles.SUFFIX))
                .findAny()
                .orElseThrow();
    }

    /** These offsets are in the two values, whichever comes first. */
    private static void damageValues(Path file) throws IOException {
        byte[] content = Files.readAllBytes(file);
        content[100] = 1;
        content[220] = 1;
        Files.write(file, content);
    }
}
