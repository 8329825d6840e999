package io.trimfan.root.replica;

import io.trimfan.transport.LeafIdentity;
import io.trimfan.transport.Message;
import io.trimfan.transport.Message.Hello;
import io.trimfan.transport.Message.Refusal;
import io.trimfan.transport.Message.Welcome;
import io.trimfan.transport.ProtocolException;

/** The first exchange of a connection, which proves that the expected leaf answers, and selects the protocol version. */
final class LeafHandshake {
    private final LeafIdentity identity;
    private boolean complete;

    LeafHandshake(LeafIdentity identity) {
        this.identity = identity;
    }

    Hello createHello(String token) {
        return new Hello(Message.MIN_PROTOCOL_VERSION, Message.MAX_PROTOCOL_VERSION, identity, token);
    }

    /** Throws {@link ProtocolException} unless {@code message} welcomes the root to the expected leaf. */
    void acceptAnswer(Message message) {
        if (message instanceof Refusal refusal) {
            throw new ProtocolException("the handshake was refused: %s", refusal.reason());
        }
        if (!(message instanceof Welcome(int version, LeafIdentity leaf))
                || !identity.equals(leaf)
                || version < Message.MIN_PROTOCOL_VERSION
                || version > Message.MAX_PROTOCOL_VERSION) {
            throw new ProtocolException("expected a Welcome from %s, got %.200s", identity, message);
        }
        complete = true;
    }

    boolean isComplete() {
        return complete;
    }
}
