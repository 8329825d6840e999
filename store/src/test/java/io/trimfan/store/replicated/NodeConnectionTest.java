package io.trimfan.store.replicated;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.netty.channel.embedded.EmbeddedChannel;
import io.trimfan.store.wire.Request;
import io.trimfan.store.wire.StoreMessage;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class NodeConnectionTest {
    @Test
    void handshakeWithoutAnswerNamesTls() {
        EmbeddedChannel channel = new EmbeddedChannel();
        AtomicLong nowNanos = new AtomicLong();
        CompletableFuture<NodeConnection> session = new NodeConnection(
                        HostAndPort.fromParts("store", 7000), channel, nowNanos::get)
                .startSession(new Request.Hello(StoreMessage.PROTOCOL_VERSION, "", ""));

        nowNanos.addAndGet(SECONDS.toNanos(6));
        channel.advanceTimeBy(6, SECONDS);
        channel.runScheduledPendingTasks();

        assertThat(session.exceptionNow()).hasMessageContainingAll("no answer", "TLS");
        channel.finishAndReleaseAll();
    }
}
