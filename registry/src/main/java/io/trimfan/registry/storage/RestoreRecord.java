package io.trimfan.registry.storage;

/** Marks the stored deployments as those of an unfinished restore. Only the run with {@code runId} may finish it. */
public record RestoreRecord(String runId) {}
