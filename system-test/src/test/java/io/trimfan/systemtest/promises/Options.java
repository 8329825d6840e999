package io.trimfan.systemtest.promises;

/** The arguments of bin/check-promises that determine the load. */
record Options(long seed, int requestRate, int deadlineMillis) {}
