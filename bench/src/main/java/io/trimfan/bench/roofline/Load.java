package io.trimfan.bench.roofline;

/** Per worker: a closed loop of {@code concurrency} requests, or if that is 0, Poisson arrivals at {@code rate}. */
public record Load(double seconds, int concurrency, double rate) {}
