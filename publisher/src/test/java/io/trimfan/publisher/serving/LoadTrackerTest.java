package io.trimfan.publisher.serving;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.stream.wire.LoadReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The main job's 280 leaves and 14 tables, in a model in which each machine divides its link evenly among its subscribers. */
final class LoadTrackerTest {
    private static final int TABLE_COUNT = 14;
    private static final int LEAF_COUNT = 280;
    private static final double LINK_GIGABYTES_PER_SECOND = 0.7;
    private static final double LEAF_GIGABYTES_PER_SECOND = 0.4;
    private static final int STEP_MILLIS = 50;
    private static final int STEPS_PER_REPORT = 5;

    private static final class Leaf {
        final String address;
        final int table;
        final double size;
        int startStep;
        double receiveRate = LEAF_GIGABYTES_PER_SECOND;
        double sendRate = LINK_GIGABYTES_PER_SECOND;
        boolean crashed;
        String source = "";
        double loaded;

        Leaf(int index) {
            address = "leaf-" + index;
            table = index % TABLE_COUNT;
            size = 1.5 + 3.0 * table / (TABLE_COUNT - 1);
        }
    }

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<String, Leaf> leafByAddress = new LinkedHashMap<>();
    private final List<Leaf> leaves = new ArrayList<>();
    private List<String> publishers = listPublishers(6);
    private final Map<String, Double> sendRateByPublisher = new HashMap<>();
    private LoadTracker tracker = new LoadTracker();
    private double healthyRate = LEAF_GIGABYTES_PER_SECOND;
    private int moveCount;
    private int step;
    private double publishedSize;

    LoadTrackerTest() {
        for (int index = 0; index < LEAF_COUNT; index++) {
            Leaf leaf = new Leaf(index);
            leaf.startStep = index < TABLE_COUNT ? 0 : random.nextInt(STEPS_PER_REPORT, 1000 / STEP_MILLIS);
            leaves.add(leaf);
            leafByAddress.put(leaf.address, leaf);
        }
    }

    @Test
    void allLeavesLoadInAboutTheTimeOfOneTransfer() {
        assertLoads(18, 1.01);
    }

    @Test
    void slowPublishersStillSendEachTableOnce() {
        publishers = listPublishers(1);
        assertLoads(70, 1.1);
        assertThat(moveCount).isZero();
    }

    @Test
    void leavesThatStartOverAMinuteContinueTheChains() {
        leaves.forEach(leaf -> leaf.startStep = random.nextInt(60_000 / STEP_MILLIS));
        assertLoads(60 + 13, 2);
    }

    @Test
    void leavesBypassThoseThatReceiveSlowly() {
        IntStream.range(0, LEAF_COUNT)
                .filter(index -> index % 9 == 0)
                .forEach(index -> leaves.get(index).receiveRate = 0.02);
        assertLoads(35, 2);
    }

    @Test
    void leavesBypassThoseThatSendSlowly() {
        IntStream.range(0, LEAF_COUNT)
                .filter(index -> index % 9 == 0)
                .forEach(index -> leaves.get(index).sendRate = 0.02);
        assertLoads(35, 2);
    }

    /** No leaf is fast enough for the tracker's target, so only a comparison of their rates finds those to bypass. */
    @Test
    void leavesBypassSlowerOnesWhenAllAreSlow() {
        healthyRate = 0.1;
        IntStream.range(0, LEAF_COUNT)
                .forEach(index -> leaves.get(index).receiveRate = index % 9 == 0 ? 0.03 : healthyRate);
        assertLoads(60, 1.5);
    }

    /** The rates are those of separate machines. The largest table alone needs 45 s. */
    @Test
    void chainsLeaveASlowPublisher() {
        publishers = listPublishers(4);
        publishers.forEach(publisher -> sendRateByPublisher.put(publisher, 0.45));
        sendRateByPublisher.put(publishers.getLast(), 0.06);
        healthyRate = 0.1;
        leaves.forEach(leaf -> leaf.receiveRate = healthyRate);
        assertLoads(80, 1.1);
    }

    @Test
    void chainsMoveToPublishersThatBecomeReadyLater() {
        publishers = listPublishers(1);
        runSteps(5000 / STEP_MILLIS);
        publishers = listPublishers(6);
        assertLoads(30, 1.1);
    }

    @Test
    void leavesBypassThoseThatHaveCrashed() {
        runSteps(3000 / STEP_MILLIS);
        IntStream.range(0, LEAF_COUNT)
                .filter(index -> index % 3 == 0)
                .forEach(index -> leaves.get(index).crashed = true);
        assertLoads(25, 1.5);
    }

    @Test
    void anotherTrackerKeepsTheTrees() {
        runSteps(3000 / STEP_MILLIS);
        tracker = new LoadTracker();
        assertLoads(18, 1.01);
    }

    @Test
    void leavesThatCannotReachEachOtherLoadFromPublishers() {
        publishers = listPublishers(LEAF_COUNT);
        leaves.forEach(leaf -> leaf.sendRate = 0);
        assertLoads(30, LEAF_COUNT / TABLE_COUNT + 0.01);
    }

    /** Waits for the healthy leaves. {@code maxCopyCount} bounds how often the publishers have sent the average table by then. */
    private void assertLoads(double maxSeconds, double maxCopyCount) {
        while (step < 600_000 / STEP_MILLIS
                && leaves.stream()
                        .anyMatch(
                                leaf -> !leaf.crashed && leaf.receiveRate == healthyRate && leaf.loaded < leaf.size)) {
            runSteps(1);
        }
        double distinctSize = leaves.stream()
                .limit(TABLE_COUNT)
                .mapToDouble(leaf -> leaf.size)
                .sum();
        assertThat(step * STEP_MILLIS / 1000.0).as("seconds").isLessThan(maxSeconds);
        assertThat(publishedSize / distinctSize).as("copies").isLessThan(maxCopyCount);
    }

    private void runSteps(int stepCount) {
        for (int endStep = step + stepCount; step < endStep; step++) {
            List<Leaf> loading = leaves.stream()
                    .filter(leaf -> !leaf.crashed && step >= leaf.startStep && leaf.loaded < leaf.size)
                    .toList();
            Map<String, Integer> childCounts = new HashMap<>();
            for (Leaf leaf : loading) {
                if ((step - leaf.startStep) % STEPS_PER_REPORT == 0) {
                    String previousSource = leaf.source;
                    leaf.source = tracker.selectSource(
                            new LoadReport(
                                    "table-" + leaf.table,
                                    (int) (100 * leaf.size),
                                    leaf.address,
                                    leaf.source,
                                    false,
                                    leaf.loaded / leaf.size,
                                    publishers),
                            MILLISECONDS.toNanos((long) step * STEP_MILLIS));
                    moveCount += previousSource.isEmpty() || previousSource.equals(leaf.source) ? 0 : 1;
                }
                childCounts.merge(leaf.source, 1, Integer::sum);
            }
            loading.forEach(leaf -> transferRows(leaf, childCounts.get(leaf.source)));
        }
    }

    private void transferRows(Leaf leaf, int siblingCount) {
        Leaf relay = leafByAddress.get(leaf.source);
        double sendRate = relay == null
                ? sendRateByPublisher.getOrDefault(leaf.source, LINK_GIGABYTES_PER_SECOND)
                : relay.crashed ? 0 : relay.sendRate;
        double limit = Math.max(leaf.loaded, relay == null ? leaf.size : relay.loaded);
        double loaded =
                Math.min(limit, leaf.loaded + Math.min(leaf.receiveRate, sendRate / siblingCount) * STEP_MILLIS / 1000);
        publishedSize += relay == null ? loaded - leaf.loaded : 0;
        leaf.loaded = loaded;
    }

    private static List<String> listPublishers(int count) {
        return IntStream.range(0, count).mapToObj(index -> "publisher-" + index).toList();
    }
}
