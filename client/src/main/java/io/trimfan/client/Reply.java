package io.trimfan.client;

import java.net.InetSocketAddress;
import java.time.Duration;

/**
 * A response, and the attempt that got it.
 *
 * @param attemptDelay from the start of the call to the start of that attempt; zero for the first attempt
 */
public record Reply<R>(R response, InetSocketAddress root, Duration attemptDelay) {}
