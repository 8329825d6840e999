package io.trimfan.root.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.transport.LeafIdentity;
import io.trimfan.transport.Message;
import io.trimfan.transport.Message.Welcome;
import io.trimfan.transport.ProtocolException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class LeafHandshakeTest {
    private static final LeafIdentity LEAF = new LeafIdentity("cluster", "p0", "p0-0");

    private final LeafHandshake handshake = new LeafHandshake(LEAF);

    @Test
    void helloNamesExpectedLeafAndOffersThePreviousProtocolVersion() {
        assertThat(handshake.createHello("token"))
                .isEqualTo(new Message.Hello(7, Message.MAX_PROTOCOL_VERSION, LEAF, "token"));
    }

    @ParameterizedTest
    @ValueSource(ints = {Message.MIN_PROTOCOL_VERSION, Message.MAX_PROTOCOL_VERSION})
    void welcomeOfASupportedProtocolVersionCompletesIt(int version) {
        handshake.acceptAnswer(new Welcome(version, LEAF));

        assertThat(handshake.isComplete()).isTrue();
    }

    @Test
    void refusalReportsItsReason() {
        assertThatThrownBy(() -> handshake.acceptAnswer(new Message.Refusal("the node token is wrong")))
                .isInstanceOf(ProtocolException.class)
                .hasMessageContaining("the node token is wrong");
    }

    @ParameterizedTest
    @MethodSource("listInvalidAnswers")
    void otherAnswerIsProtocolError(Message answer) {
        assertThatThrownBy(() -> handshake.acceptAnswer(answer)).isInstanceOf(ProtocolException.class);
        assertThat(handshake.isComplete()).isFalse();
    }

    static List<Message> listInvalidAnswers() {
        return List.of(
                new Welcome(Message.MIN_PROTOCOL_VERSION - 1, LEAF),
                new Welcome(Message.MAX_PROTOCOL_VERSION + 1, LEAF),
                new Welcome(Message.MAX_PROTOCOL_VERSION, new LeafIdentity("other", "p0", "p0-0")),
                new Welcome(Message.MAX_PROTOCOL_VERSION, new LeafIdentity("cluster", "p0", "p0-1")),
                new Message.Ping(0));
    }
}
