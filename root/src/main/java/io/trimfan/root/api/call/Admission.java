package io.trimfan.root.api.call;

import com.linecorp.armeria.common.HttpData;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The decision on a request, which is made from its headers, before any of its body is buffered. */
public sealed interface Admission permits Admission.Admitted, ApiError {
    /**
     * A request that may proceed.
     *
     * @param bodyHandler decodes the body and carries the request out, and returns the response
     * @param permitReleaser called exactly once, when the response is ready or the call has failed
     */
    record Admitted(Function<byte[], CompletableFuture<Response>> bodyHandler, Runnable permitReleaser)
            implements Admission {}

    /** {@code successRecorder} runs once {@code content} has its memory, after which the call cannot fail. */
    record Response(HttpData content, Runnable successRecorder) {
        static Response of(HttpData content) {
            return new Response(content, () -> {});
        }
    }
}
