package io.trimfan.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.function.Predicate;

/**
 * A unary call that is safe to send to several roots.
 *
 * @param deadline after this a response has lost its value, so no further attempt starts
 * @param timeout after this the call fails with {@code DEADLINE_EXCEEDED}; at least {@code deadline}
 * @param degradedTest whether another root might give a better response
 */
public record Call<Q, R>(
        MethodDescriptor<Q, R> method,
        Q request,
        Metadata headers,
        Duration deadline,
        Duration timeout,
        Predicate<R> degradedTest) {
    public Call {
        checkArgument(
                deadline.isPositive() && timeout.compareTo(deadline) >= 0,
                "deadline=%s and timeout=%s, expected 0 < deadline <= timeout",
                deadline,
                timeout);
    }
}
