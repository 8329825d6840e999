package io.trimfan.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.util.LogbackMDCAdapter;
import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;

class LoggingConfiguratorTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @Test
    void blockedStandardErrorBlocksNoThreadOfANode() {
        CompletableFuture<Void> unblocked = new CompletableFuture<>();
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        PrintStream original = System.err;
        LoggerContext context = new LoggerContext();
        context.setMDCAdapter(new LogbackMDCAdapter());
        System.setErr(new PrintStream(
                new FilterOutputStream(text) {
                    @Override
                    public void write(byte[] bytes, int offset, int length) {
                        unblocked.join();
                        text.write(bytes, offset, length);
                    }
                },
                true,
                UTF_8));
        try {
            LoggingConfigurator.configureContext(context, /* forNode= */ true);
            Logger logger = context.getLogger("io.trimfan.Test");

            assertThat(CompletableFuture.runAsync(() -> IntStream.range(0, 2 * NonBlockingAppender.QUEUE_CAPACITY)
                            .forEach(index -> logger.warn("line {}.", index))))
                    .succeedsWithin(TIMEOUT);

            unblocked.complete(null);
            String lastQueuedLine = "line %d.".formatted(NonBlockingAppender.QUEUE_CAPACITY - 1);
            await().atMost(TIMEOUT).until(() -> text.toString(UTF_8).contains(lastQueuedLine));
            assertThat(text.toString(UTF_8)).contains("line 0.");
        } finally {
            unblocked.complete(null);
            System.setErr(original);
        }
    }
}
