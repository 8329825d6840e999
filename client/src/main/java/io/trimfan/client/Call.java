package io.trimfan.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.Comparator;
import java.util.function.Predicate;

/**
 * A unary call that is safe to send to several roots.
 *
 * @param deadline after this a response has lost its value, so no further attempt starts
 * @param timeout after this the call fails with {@code DEADLINE_EXCEEDED}; at least {@code deadline}
 * @param degradedTest whether another root might give a better response
 * @param qualityOrder orders degraded responses, of which the greatest is returned
 */
public record Call<Q, R>(
        MethodDescriptor<Q, R> method,
        Q request,
        Metadata headers,
        Duration deadline,
        Duration timeout,
        Predicate<R> degradedTest,
        Comparator<R> qualityOrder) {
    public Call {
        checkArgument(
                deadline.isPositive() && timeout.compareTo(deadline) >= 0,
                "deadline=%s and timeout=%s, expected 0 < deadline <= timeout",
                deadline,
                timeout);
    }

    /** Creates a call that returns the first of its degraded responses. */
    public Call(
            MethodDescriptor<Q, R> method,
            Q request,
            Metadata headers,
            Duration deadline,
            Duration timeout,
            Predicate<R> degradedTest) {
        this(method, request, headers, deadline, timeout, degradedTest, (_, _) -> 0);
    }
}
