package io.trimfan.client;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;

/** A machine that its host pauses, as the benchmark's {@code steal} event does. Times are milliseconds. */
final class SimulatedMachine {
    private final double periodMillis;
    private final double[] stolenShares;
    private final double[] pauseStarts;
    private final double[] pauseEnds;
    private double busyUntil;

    /** {@code stolenShares} has the share of the time that the host takes in each period. */
    SimulatedMachine(double[] stolenShares, double periodMillis, double meanPauseMillis, RandomGenerator random) {
        this.stolenShares = stolenShares;
        this.periodMillis = periodMillis;
        DoubleStream.Builder starts = DoubleStream.builder();
        DoubleStream.Builder ends = DoubleStream.builder();
        for (int period = 0; period < stolenShares.length; period++) {
            double periodEnd = (period + 1) * periodMillis;
            for (double time = period * periodMillis; stolenShares[period] > 0 && time < periodEnd; ) {
                double pauseMillis = meanPauseMillis * random.nextExponential();
                starts.add(time);
                ends.add(Math.min(time + pauseMillis, periodEnd));
                time += pauseMillis / stolenShares[period];
            }
        }
        pauseStarts = starts.add(Double.MAX_VALUE).build().toArray();
        pauseEnds = ends.add(Double.MAX_VALUE).build().toArray();
    }

    boolean isSlow(double time) {
        return stolenShares[Math.min((int) (time / periodMillis), stolenShares.length - 1)] >= 0.2;
    }

    /** Returns when {@code workMillis} of work ends that is ready at {@code time}, and that needs no other work to end first. */
    double computeEnd(double time, double workMillis) {
        int position = Arrays.binarySearch(pauseEnds, time);
        double start = time;
        double remaining = workMillis;
        for (int index = position < 0 ? -position - 1 : position; start + remaining >= pauseStarts[index]; index++) {
            remaining -= Math.max(0, pauseStarts[index] - start);
            start = pauseEnds[index];
        }
        return start + remaining;
    }

    /** Queues {@code workMillis} of work behind all earlier work, and returns when it ends. */
    double queueWork(double time, double workMillis) {
        busyUntil = computeEnd(Math.max(time, busyUntil), workMillis);
        return busyUntil;
    }

    double getBacklogMillis(double time) {
        return busyUntil - time;
    }
}
