package io.trimfan.bench.driver;

import io.trimfan.bench.workload.Workload;

/**
 * One driver's share of a trial: {@code 1 / driverCount} of the workload's rate, with requests of its own.
 *
 * @param trialIndex distinguishes the request sequences of successive trials on one cluster
 */
public record DrivePlan(Workload workload, int trialIndex, int driverIndex, int driverCount) {}
