package io.trimfan.stream.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import java.security.MessageDigest;
import java.util.UUID;

/** Both ends prove that they have the node token, without revealing it. So an impostor can neither read nor feed a stream. */
public final class Handshake {
    public static final int PROTOCOL_VERSION = 1;

    /**
     * The subscriber's proof.
     *
     * @param clusterId empty if the sender is a publisher that does not know it yet
     * @param fromPublisher whether the sender is another publisher
     */
    public record Hello(
            int version, String nodeId, String clusterId, boolean fromPublisher, String nonce, String mac) {}

    /** {@code clusterId} is empty if the publisher does not know it yet. */
    public record Welcome(String clusterId, String mac) {}

    private final byte[] key;

    public Handshake(Credentials credentials) {
        // The prefix keeps the key from being empty without credentials.
        key = ("trimfan stream " + credentials.getToken(Role.NODE)).getBytes(UTF_8);
    }

    public Hello createHello(String nodeId, String clusterId, boolean fromPublisher) {
        String nonce = UUID.randomUUID().toString();
        return new Hello(PROTOCOL_VERSION, nodeId, clusterId, fromPublisher, nonce, computeMac("hello", nonce));
    }

    public Welcome createWelcome(Hello hello, String clusterId) {
        return new Welcome(clusterId, computeMac("welcome", hello.nonce()));
    }

    public boolean isAuthentic(Hello hello) {
        return isEqual(hello.mac(), computeMac("hello", hello.nonce()));
    }

    public boolean isAuthentic(Welcome welcome, Hello hello) {
        return isEqual(welcome.mac(), computeMac("welcome", hello.nonce()));
    }

    private String computeMac(String purpose, String nonce) {
        return Hashing.hmacSha256(key).hashString(purpose + ' ' + nonce, UTF_8).toString();
    }

    private static boolean isEqual(String presentedMac, String expectedMac) {
        return MessageDigest.isEqual(String.valueOf(presentedMac).getBytes(UTF_8), expectedMac.getBytes(UTF_8));
    }
}
