package io.trimfan.root.engine;

import io.trimfan.core.reuse.ReuseEncoder;
import io.trimfan.core.snapshot.Projector;
import io.trimfan.root.replica.ConnectionPool;
import io.trimfan.transport.Connector;
import io.trimfan.transport.Scheduler;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/**
 * One thread with its own leaf connections and scratch memory. A request stays on its lane from the fetch to the
 * result, so the request path takes no locks.
 *
 * @param requestCount the requests assigned to the lane and not yet answered; the only part that other threads access
 */
record Lane(
        Scheduler scheduler,
        Connector connector,
        ConnectionPool connections,
        Projector projector,
        ReuseEncoder reuseEncoder,
        RandomGenerator random,
        AtomicInteger requestCount) {}
