package io.trimfan.storeserver.peer;

import io.trimfan.store.member.NodeIdentity;
import org.jspecify.annotations.Nullable;

/**
 * The first request of a connection, in JSON.
 *
 * @param recipient the node that the caller means to reach, or null if it does not know
 */
record Hello(int version, String token, @Nullable NodeIdentity recipient) {
    static final String LABEL = "HELLO";
    static final int VERSION = 1;
    static final int MAX_BYTES = 1024;

    /** The body of the response, which the previous release requires. */
    static final String ACCEPTED = "ACCEPTED";

    @Override
    public String toString() {
        return "Hello[version=%d, recipient=%s]".formatted(version, recipient);
    }
}
