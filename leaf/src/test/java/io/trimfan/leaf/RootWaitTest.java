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
                System.nanoTime(),
                Duration.ofMillis(50));

        await().until(wait::isDone);
    }

    @Test
    void endsWithoutARootThatHasNotConnectedLongAfterTheRegistration() {
        FakeLink link = new FakeLink(new ManualScheduler());
        connections.addConnection(link);
        RootWait wait = startWait(System.nanoTime() - LONG_TIMEOUT.toNanos());

        connections.recordAcknowledgement(link, new Acknowledgement("r2", 2));
        assertStillWaiting(wait);
        connections.recordAcknowledgement(new FakeLink(new ManualScheduler()), new Acknowledgement("r2", 2));

        await().until(wait::isDone);
    }

    private RootWait startWaitForSecondRoot() {
        return startWait(System.nanoTime());
    }

    private RootWait startWait(long registrationNanos) {
        addConnection("r0");
        RootWait wait = new RootWait(
                connections,
                () -> {
                    pollCount.incrementAndGet();
                    return registeredIds;
                },
                registrationNanos,
                LONG_TIMEOUT);
        assertStillWaiting(wait);
        return wait;
    }

    private void assertStillWaiting(RootWait wait) {
        int minPollCount = pollCount.get() + 2;
        await().until(() -> pollCount.get() >= minPollCount || wait.isDone());
        assertThat(wait.isDone()).isFalse();
    }

    private void addConnection(String rootId) {
        FakeLink link = new FakeLink(new ManualScheduler());
        connections.addConnection(link);
        connections.recordAcknowledgement(link, new Acknowledgement(rootId, 1));
    }
}
