package io.trimfan.registry;

import static io.trimfan.registry.TestRegistry.createRequest;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.node.Credentials;
import io.trimfan.registry.RegistryProxy.Action;
import io.trimfan.registry.admin.RolloutAdmin;
import io.trimfan.registry.storage.RegistryPaths;
import io.trimfan.registry.storage.Znodes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.zookeeper.ZooDefs.OpCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RegistrySessionTest {
    @RegisterExtension
    static final TestRegistry REGISTRY = new TestRegistry();

    private static final Canary CANARY = Canary.selectUsers("2", 10, Canary.Mode.USERS);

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

    @Test
    void promotionWithLostResponseSucceeds() throws IOException {
        RolloutAdmin admin = new RolloutAdmin(REGISTRY.createCluster());
        Canary canary = admin.startUserCanary("click", CANARY, createRequest()).canary();
        try (RegistryProxy proxy = REGISTRY.startProxy();
                RegistryClient client = REGISTRY.connectThroughProxies(proxy)) {
            AtomicBoolean isDropped = dropCommitResponse(proxy, () -> {});

            Deployment promoted = new RolloutAdmin(client)
                    .updateCanary("click", canary, deployment -> deployment.promoteCanary(createRequest()));

            assertThat(isDropped).isTrue();
            assertThat(promoted).isEqualTo(admin.getDeployment("click"));
            assertThat(promoted.stableVersion()).isEqualTo("2");
        }
    }

    @Test
    void changeWithLostResponseDoesNotUndoLaterRollback() throws IOException {
        RolloutAdmin admin = new RolloutAdmin(REGISTRY.createCluster());
        try (RegistryProxy proxy = REGISTRY.startProxy();
                RegistryClient client = REGISTRY.connectThroughProxies(proxy)) {
            dropCommitResponse(proxy, () -> admin.rollBack("click", null, createRequest()));

            new RolloutAdmin(client).startUserCanary("click", CANARY, createRequest());

            assertThat(admin.getDeployment("click").history())
                    .extracting(entry -> entry.action().toString())
                    .containsExactly("deploy", "canary", "rollback");
        }
    }

    @Test
    void undeploymentWithLostResponseReportsItsPartitions() throws IOException {
        REGISTRY.createCluster();
        try (RegistryProxy proxy = REGISTRY.startProxy();
                RegistryClient client = REGISTRY.connectThroughProxies(proxy)) {
            dropCommitResponse(proxy, () -> {});
            assertThat(new RolloutAdmin(client).undeployModel("click", null, createRequest()))
                    .containsExactly("p0", "p1");
        }
    }

    @Test
    void closeDoesNotWaitForUnresponsiveMember() throws IOException {
        try (ServerSocket member = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            RegistryClient client = RegistryClient.connect("127.0.0.1:" + member.getLocalPort(), Credentials.NONE);
            try (Socket connection = member.accept()) {
                client.close();

                // The attempt lasts 10 s, after which the client would have closed its socket.
                connection.setSoTimeout(100);
                assertThatThrownBy(() -> connection.getInputStream().readAllBytes())
                        .isInstanceOf(SocketTimeoutException.class);
            }
        }
    }

    /** The other members refuse connections. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void commandFailsAfterOneAttemptIfNoMemberResponds(int unresponsiveCount) throws IOException {
        try (ServerSocket member = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                Socket unusedPort = new Socket()) {
            unusedPort.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            String connectString = IntStream.range(0, 3)
                    .mapToObj(index -> "127.0.0.1:"
                            + (index < unresponsiveCount ? member.getLocalPort() : unusedPort.getLocalPort()))
                    .collect(joining(","));
            AtomicInteger attemptCount = new AtomicInteger();
            try (RegistryClient client = RegistryClient.connect(connectString, Credentials.NONE)) {
                assertThatThrownBy(() -> client.getSession().runOperation(znodes -> {
                            attemptCount.incrementAndGet();
                            return znodes.listChildren(RegistryPaths.BASE);
                        }))
                        .hasMessageContaining("is unavailable");
            }
            assertThat(attemptCount).hasValue(1);
        }
    }

    @Test
    void sessionIsResponsiveOnlyWhileItsRequestsAreAnswered() throws IOException {
        REGISTRY.createCluster();
        try (RegistryProxy proxy = REGISTRY.startProxy();
                RegistryClient client = REGISTRY.connectThroughProxies(proxy)) {
            proxy.setInterceptor(_ -> Action.DROP_REQUEST);
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> !client.getSession().isResponsive());

            proxy.setInterceptor(_ -> Action.FORWARD);
            await().atMost(Duration.ofMinutes(1)).until(client.getSession()::isResponsive);
        }
    }

    /** Drops the response to the first commit, and runs {@code beforeRetry} before the transaction's next attempt. */
    private static AtomicBoolean dropCommitResponse(RegistryProxy proxy, Runnable beforeRetry) {
        AtomicBoolean isDropped = new AtomicBoolean();
        AtomicBoolean isRetried = new AtomicBoolean();
        proxy.setInterceptor(request -> {
            if (request.isWriteOf(RegistryPaths.DEPLOYMENTS) && !isDropped.getAndSet(true)) {
                return Action.DROP_RESPONSE;
            }
            if (isDropped.get() && request.opcode() == OpCode.sync && !isRetried.getAndSet(true)) {
                beforeRetry.run();
            }
            return Action.FORWARD;
        });
        return isDropped;
    }

    private static long readSessionId(RegistryClient client) {
        return client.getSession().runOperation((Znodes znodes) -> {
            znodes.syncWithLeader();
            return znodes.getSessionId();
        });
    }
}
