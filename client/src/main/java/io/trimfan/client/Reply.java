package io.trimfan.client;

import io.grpc.Metadata;
import java.net.InetSocketAddress;
import java.time.Duration;

/**
 * A response, and the attempt that got it.
 *
 * @param headers the response headers, such as {@code server-timing}
 * @param attemptDelay from the start of the call to the start of that attempt; zero for the first attempt
 */
public record Reply<R>(R response, Metadata headers, InetSocketAddress root, Duration attemptDelay) {}
