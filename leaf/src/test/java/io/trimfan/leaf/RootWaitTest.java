package io.trimfan.leaf;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.transport.FakeLink;
import io.trimfan.transport.ManualScheduler;
import io.trimfan.transport.Message.Acknowledgement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RootWaitTest {
    private static final Duration LONG_TIMEOUT = Duration.ofHours(1);

    private final RootConnections connections = new RootConnections();
    private final List<String> registeredIds = new CopyOnWriteArrayList<>(List.of("r0", "r1"));
    private final AtomicInteger pollCount = new AtomicInteger();

    @Test
    void endsWhenEveryRootHasAcknowledged() {
        RootWait wait = startWaitForSecondRoot();

        addConnection("r1");

        await().until(wait::isDone);
    }

    @Test
    void endsWhenMissingRootLeavesRegistry() {
        RootWait wait = startWaitForSecondRoot();

        registeredIds.remove("r1");

        await().until(wait::isDone);
    }

    @Test
    void endsAtTimeoutWithoutRegistry() {
        RootWait wait = new RootWait(
                connections,
                () -> {
                    throw new TrimfanException(Code.UNAVAILABLE, "no quorum");
                },
                Duration.ofMillis(50));

        await().until(wait::isDone);
    }

    private RootWait startWaitForSecondRoot() {
        addConnection("r0");
        RootWait wait = new RootWait(
                connections,
                () -> {
                    pollCount.incrementAndGet();
                    return registeredIds;
                },
                LONG_TIMEOUT);
        await().until(() -> pollCount.get() >= 2 || wait.isDone());
        assertThat(wait.isDone()).isFalse();
        return wait;
    }

    private void addConnection(String rootId) {
        connections.addConnection(new FakeLink(new ManualScheduler()), new Acknowledgement(rootId, 1));
    }
}
