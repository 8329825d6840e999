package io.trimfan.bench.driver;

import java.util.Locale;

/** Why a request was incomplete. Those up to {@code ROOT_TO_CLIENT} are the consecutive stages of a request. */
public enum Cause {
    /** The driver was behind its schedule. */
    DRIVER,
    /** The client waited for attempts that came before the one that was answered. */
    EARLIER_ATTEMPT,
    /** Until the root had read the whole request. */
    CLIENT_TO_ROOT,
    QUEUE,
    FETCH,
    /** The root built and wrote the leaves' frames. */
    SEND,
    LEAF,
    /** The root encoded the response, or waited for a thread to do so. */
    RESPOND,
    ROOT_TO_CLIENT,
    REFUSED,
    FAILED,
    UNEXPLAINED;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
