package io.trimfan.store.valkey;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadWindowTest {
    private final ReadWindow window = new ReadWindow();
    private final List<CompletableFuture<Void>> startedReads = new ArrayList<>();

    @Test
    void readsStartInOrderAsRepliesMakeRoom() {
        submitRead(ReadWindow.MAX_ROW_COUNT - 1);
        submitRead(1);
        CompletableFuture<Void> large = submitRead(10 * ReadWindow.MAX_ROW_COUNT);
        submitRead(1);
        assertThat(startedReads).hasSize(2);

        startedReads.get(0).complete(null);
        assertThat(startedReads).hasSize(2);
        startedReads.get(1).complete(null);
        assertThat(startedReads).hasSize(3);
        startedReads.get(2).complete(null);
        assertThat(large).isCompleted();
        assertThat(startedReads).hasSize(4);
    }

    @Test
    void failuresReleaseTheWindow() {
        submitRead(ReadWindow.MAX_ROW_COUNT);
        List<CompletableFuture<Void>> queued = Stream.generate(() -> window.submitRead(ReadWindow.MAX_ROW_COUNT, () -> {
                    throw new IllegalStateException("closed");
                }))
                .limit(5000)
                .toList();
        startedReads.getFirst().completeExceptionally(new IOException("connection reset"));

        assertThatThrownBy(queued.getLast()::join).hasRootCauseMessage("closed");
    }

    @CanIgnoreReturnValue
    private CompletableFuture<Void> submitRead(int rowCount) {
        return window.submitRead(rowCount, () -> {
            startedReads.add(new CompletableFuture<>());
            return startedReads.getLast();
        });
    }
}
