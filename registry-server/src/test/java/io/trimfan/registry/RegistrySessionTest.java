package io.trimfan.registry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.trimfan.registry.RegistryProxy.Action;
import io.trimfan.registry.storage.Znodes;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RegistrySessionTest {
    @RegisterExtension
    static final TestRegistry REGISTRY = new TestRegistry();

    @Test
    void sessionSurvivesFollowerThatPausesAfterAnsweringHeartbeat() throws IOException {
        REGISTRY.createCluster();
        try (RegistryProxy proxy = REGISTRY.startProxy();
                RegistryClient client = REGISTRY.connectThroughProxies(proxy, proxy, proxy)) {
            long sessionId = readSessionId(client);
            AtomicInteger requestCount = new AtomicInteger();
            // The server checks for expired sessions only every 0.5 s.
            proxy.setConnectDelay(Duration.ofMillis(600));
            proxy.setInterceptor(_ -> requestCount.incrementAndGet() == 1 ? Action.ANSWER_AND_PAUSE : Action.FORWARD);

            await().until(() -> requestCount.get() > 1);

            assertThat(readSessionId(client)).isEqualTo(sessionId);
        }
    }

    private static long readSessionId(RegistryClient client) {
        return client.getSession().runOperation((Znodes znodes) -> {
            znodes.syncWithLeader();
            return znodes.getSessionId();
        });
    }
}
