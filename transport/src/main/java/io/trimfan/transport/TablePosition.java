package io.trimfan.transport;

/**
 * Which rows one of a leaf's tables has. It catches up in the order of the ordinals.
 *
 * @param pass what it has of the ordinals below {@code nextOrdinal}
 * @param baseBatch it has no later batch of {@code pass} for the other ordinals
 */
public record TablePosition(StreamPosition pass, int nextOrdinal, int baseBatch) {}
