package io.trimfan.bench.generator;

import com.google.common.primitives.ImmutableLongArray;

/**
 * The IDs of one request. Its context and pair values derive from {@code number}.
 *
 * @param candidateIds distinct; those from the workload's {@code candidateCount} upward are not in the store
 */
public record GeneratedRequest(long number, long userId, ImmutableLongArray candidateIds) {}
