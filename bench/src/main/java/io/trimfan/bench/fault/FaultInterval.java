package io.trimfan.bench.fault;

import java.time.Instant;
import java.util.List;

/** The time during which a fault affected some nodes. For a kill it ends when they are ready again. */
public record FaultInterval(String description, List<String> nodeIds, Instant start, Instant end) {}
