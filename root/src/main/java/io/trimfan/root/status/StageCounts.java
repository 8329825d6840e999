package io.trimfan.root.status;

import io.trimfan.root.status.RecentTraffic.StageTime;
import io.trimfan.root.trace.RequestTiming;
import java.util.ArrayList;
import java.util.List;

/** The time of each stage in one period, by the response's latency, so that the slowest responses' stages are known. */
final class StageCounts {
    private static final double TAIL_FRACTION = 0.01;

    /** A bin is the exponent of a latency in microseconds, and the first 2 bits of its fraction. */
    private static final int BIN_SHIFT = 21;

    private static final int FIRST_BIN = Float.floatToRawIntBits(1) >> BIN_SHIFT;
    private static final int BIN_COUNT = 112;

    private final long[] responseCounts = new long[BIN_COUNT];
    private final long[][] nanosByStage = new long[RequestTiming.STAGE_NAMES.size()][BIN_COUNT];

    void addTiming(RequestTiming timing) {
        float latencyMicros = (timing.endNanos() - timing.startNanos()) / 1e3f;
        int bin = Math.clamp((Float.floatToRawIntBits(latencyMicros) >> BIN_SHIFT) - FIRST_BIN, 0, BIN_COUNT - 1);
        responseCounts[bin]++;
        List<RequestTiming.Stage> stages = timing.listStages();
        for (int index = 0; index < nanosByStage.length; index++) {
            nanosByStage[index][bin] +=
                    Math.max(0, stages.get(index).endNanos() - stages.get(index).startNanos());
        }
    }

    void addAll(StageCounts other) {
        for (int bin = 0; bin < BIN_COUNT; bin++) {
            responseCounts[bin] += other.responseCounts[bin];
            for (int index = 0; index < nanosByStage.length; index++) {
                nanosByStage[index][bin] += other.nanosByStage[index][bin];
            }
        }
    }

    /** Returns nothing without responses. */
    List<StageTime> listStageTimes() {
        long responseCount = 0;
        for (long count : responseCounts) {
            responseCount += count;
        }
        List<StageTime> times = new ArrayList<>();
        for (int index = 0; responseCount > 0 && index < nanosByStage.length; index++) {
            times.add(new StageTime(
                    RequestTiming.STAGE_NAMES.get(index),
                    computeMeanMs(nanosByStage[index], responseCount),
                    computeMeanMs(nanosByStage[index], (long) Math.ceil(TAIL_FRACTION * responseCount))));
        }
        return times;
    }

    /** Returns the mean over the {@code slowestCount} slowest responses. Those of one bin count as equal. */
    private double computeMeanMs(long[] nanosByBin, long slowestCount) {
        double sumNanos = 0;
        long remainingCount = slowestCount;
        for (int bin = BIN_COUNT - 1; remainingCount > 0; bin--) {
            long count = Math.min(remainingCount, responseCounts[bin]);
            sumNanos += count == 0 ? 0 : (double) nanosByBin[bin] * count / responseCounts[bin];
            remainingCount -= count;
        }
        return sumNanos / slowestCount / 1e6;
    }
}
