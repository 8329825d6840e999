package io.trimfan.registry.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import io.trimfan.node.Credentials;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.jute.BinaryInputArchive;
import org.apache.zookeeper.proto.ConnectRequest;
import org.junit.jupiter.api.Test;

/** Bounds the time of a command whose registry is unresponsive. {@code RegistrySessionTest} shows that it makes one attempt. */
class RegistryTimeoutTest {
    private static final int MEMBER_COUNT = 3;

    /** ZooKeeper's client sleeps for a random time below this before it tries the next member. */
    private static final int MAX_RECONNECT_DELAY_MILLIS = 1000;

    @Test
    void timeoutsOfTheAttemptTheProbeAndTheCloseTotalUnderEightSeconds() throws IOException {
        // ZooKeeper's client divides the requested session timeout among the members.
        long attemptMillis = readRequestedSessionTimeoutMillis() / MEMBER_COUNT;
        long probeEndMillis = MAX_RECONNECT_DELAY_MILLIS + attemptMillis + QuorumProbe.TIMEOUT_MILLIS;

        assertThat(Math.max(probeEndMillis, RegistrySession.RETRY_TIMEOUT.toMillis())
                        + RegistrySession.MAX_RETRY_DELAY_MILLIS
                        + RegistrySession.DISCONNECTED_CLOSE_TIMEOUT.toMillis())
                .isLessThan(8000);
    }

    /** The session's clock advances by one step whenever it is read, so the machine's speed does not count. */
    @Test
    void waitForAConnectionEndsOnceTheSessionIsAsOldAsTheRetryTimeout() throws IOException {
        Duration step = Duration.ofMillis(250);
        AtomicLong ageNanos = new AtomicLong(-step.toNanos());
        Ticker ticker = new Ticker() {
            @Override
            public long read() {
                return ageNanos.addAndGet(step.toNanos());
            }
        };
        try (ServerSocket member = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                RegistrySession session = new RegistrySession(
                        String.join(",", Collections.nCopies(MEMBER_COUNT, "127.0.0.1:" + member.getLocalPort())),
                        Credentials.NONE,
                        ticker)) {
            assertThatThrownBy(() -> session.runOperation(znodes -> znodes.listChildren(RegistryPaths.BASE)))
                    .hasMessageContaining("is unavailable");
        }

        assertThat(Duration.ofNanos(ageNanos.get()))
                .isBetween(RegistrySession.RETRY_TIMEOUT, RegistrySession.RETRY_TIMEOUT.plus(step));
    }

    private static int readRequestedSessionTimeoutMillis() throws IOException {
        try (ServerSocket member = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                RegistrySession _ = new RegistrySession("127.0.0.1:" + member.getLocalPort(), Credentials.NONE);
                Socket connection = member.accept()) {
            DataInputStream input = new DataInputStream(connection.getInputStream());
            input.skipNBytes(Integer.BYTES); // The frame's length.
            ConnectRequest request = new ConnectRequest();
            request.deserialize(new BinaryInputArchive(input), "connect");
            return request.getTimeOut();
        }
    }
}
