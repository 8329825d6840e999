package io.trimfan.systemtest.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPInputStream;

/**
 * Replays the delays that one root had on a contended virtual machine. journal/admission.md describes the recording.
 *
 * <p>The file has one line per 10 ms, with values in milliseconds: how late the root's timer was, and then the round trip of
 * a frame to each of 80 leaves. Leaves {@code 2n} and {@code 2n + 1} shared a machine.
 */
final class RecordedDelays {
    static final int DURATION_SECONDS = 30;

    private static final int INTERVAL_MILLIS = 10;
    private static final int TIMER_RESOLUTION_MILLIS = 1;
    private static final List<int[]> SAMPLES = readSamples();

    private RecordedDelays() {}

    /**
     * From now on, pauses the first root and delays each leaf's messages as recorded.
     *
     * @param firstLeafIndex the recorded leaf for the cluster's first leaf; the others follow in order
     * @param slowdown multiplies the round trips, for machines that are slower than the recorded ones
     */
    static void startReplay(SimulatedCluster cluster, int firstLeafIndex, int slowdown) {
        for (int index = 0; index < SAMPLES.size(); index++) {
            int[] sample = SAMPLES.get(index);
            cluster.events.scheduleAfterMillis(
                    (long) index * INTERVAL_MILLIS, () -> applySample(cluster, sample, firstLeafIndex, slowdown));
        }
    }

    private static void applySample(SimulatedCluster cluster, int[] sample, int firstLeafIndex, int slowdown) {
        if (sample[0] > TIMER_RESOLUTION_MILLIS) {
            cluster.roots.getFirst().process().pauseMillis(sample[0]);
        }
        int leafIndex = firstLeafIndex;
        for (SimulatedCluster.Leaf leaf : cluster.leaves.values()) {
            leaf.process().sendDelayMillis = (long) slowdown * sample[1 + leafIndex++ % (sample.length - 1)];
        }
    }

    private static List<int[]> readSamples() {
        try (BufferedReader reader = new BufferedReader(new InputStreamReader(
                new GZIPInputStream(RecordedDelays.class.getResourceAsStream("recorded-delays.csv.gz")), UTF_8))) {
            return reader.lines()
                    .map(line -> Arrays.stream(line.split(","))
                            .mapToInt(Integer::parseInt)
                            .toArray())
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
