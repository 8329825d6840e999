package io.trimfan.root.api.http;

import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Limits how long a client keeps one connection. A stock gRPC client resolves the roots again only when a connection
 * closes, so without a limit it would never find an added root.
 */
final class ConnectionAge {
    /** With the 30 s for which clients cache DNS records, an added root gets traffic within a minute. */
    static final Duration DEFAULT_MAX = Duration.ofSeconds(25);

    private static final AttributeKey<Long> EXPIRY_NANOS = AttributeKey.valueOf(ConnectionAge.class, "expiryNanos");

    private ConnectionAge() {}

    /** Draws an age from the upper half of {@code maxAge}, so that connections of one moment do not expire together. */
    static void registerConnection(Channel channel, Duration maxAge) {
        long ageNanos = ThreadLocalRandom.current().nextLong(maxAge.toNanos() / 2, maxAge.toNanos());
        channel.attr(EXPIRY_NANOS).set(System.nanoTime() + ageNanos);
    }

    static boolean isExpired(Channel channel) {
        return System.nanoTime() - channel.attr(EXPIRY_NANOS).get() > 0;
    }
}
