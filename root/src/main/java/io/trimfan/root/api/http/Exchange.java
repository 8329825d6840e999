package io.trimfan.root.api.http;

import io.trimfan.root.api.call.ClientCall;
import java.util.concurrent.CompletableFuture;

/** A call's request and response on its connection. Only the connection's event loop may use its body. */
interface Exchange extends ClientCall {
    /** Passes the body to {@code reader} as it arrives. Call it once. */
    void startBody(BodyReader reader);

    /** Stops a client that is still uploading, once its response has been sent. */
    void abortUpload();

    /** Whether the client has reset the call. */
    boolean isCancelled();

    /** Whether the connection's calls have no order, as in HTTP/2. */
    boolean isMultiplexed();

    /** Completes when the request has ended, and the response has been written to the socket or dropped. */
    CompletableFuture<?> getCompletion();
}
