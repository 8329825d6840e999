package io.trimfan.root.engine;

import io.trimfan.transport.Connector;
import io.trimfan.transport.Scheduler;

/** A worker's thread and its access to the network: real in a root process, fake in a simulation. */
public record WorkerRuntime(Scheduler scheduler, Connector connector) {}
