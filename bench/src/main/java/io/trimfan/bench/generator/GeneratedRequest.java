package io.trimfan.bench.generator;

import com.google.common.primitives.ImmutableLongArray;

/**
 * The IDs of one request. Its context and pair values derive from {@code number}.
 *
 * @param candidateIds distinct; those from the workload's {@code candidateCount} upward are new candidates, or from 2^32 upward never exist
 */
public record GeneratedRequest(long number, long userId, ImmutableLongArray candidateIds) {}
