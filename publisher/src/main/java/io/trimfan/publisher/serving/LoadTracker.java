package io.trimfan.publisher.serving;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.trimfan.stream.wire.LoadReport;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Arranges the nodes that load the same table at the same time into a tree, whose top alone loads from a publisher. Its state
 * comes from their reports, so another publisher's tracker continues where it stopped. Thread-safe.
 */
final class LoadTracker {
    /*
     * A tree is a chain if possible, because every node then sends only as much as it receives. A second child bypasses a slow node.
     * Nobody can tell whether a slow node or its source is at fault, so it is moved in either case: that costs one reconnection.
     */
    private static final int MAX_CHILD_COUNT = 2;
    /** A node stops reporting when it has the table, and then still serves its children. */
    private static final long EXPIRY_NANOS = MILLISECONDS.toNanos(1500);

    private static final long CHECK_INTERVAL_NANOS = SECONDS.toNanos(2);
    /** A node is slow if the whole table would take longer, which is about the time that a rollback can wait. */
    private static final long TARGET_LOAD_NANOS = SECONDS.toNanos(20);
    /** Rates that differ by less are equal, within the noise of one interval. */
    private static final double MIN_SPEEDUP = 1.6;
    /** A node that gets nothing from this many relays in a row cannot reach relays, as behind a firewall. */
    private static final int MAX_FAILURE_COUNT = 2;
    /** A child that is behind its source by less than this share of the table is waiting for it. */
    private static final double MAX_PIPELINE_FRACTION = 0.02;

    private static final Logger logger = LoggerFactory.getLogger(LoadTracker.class);

    /** One node's load. */
    private static final class Load {
        LoadReport report;
        long reportNanos;
        String source;
        boolean isDirect;

        /** The report of the previous check, unless the source has changed since. */
        @Nullable
        LoadReport checkedReport;

        long checkedNanos;
        /** The number of consecutive intervals in which it was slow. */
        int slowCount;
        /** The share of the table per nanosecond in the last interval, or NaN before one with the present source. */
        double rate = Double.NaN;
        /** Whether it has had to hand the publisher's stream to its child. */
        boolean wasDemoted;
        /** Whether it got nothing in the last interval although its source had more, or a child cannot connect to it. */
        boolean hasFailed;

        int failureCount;

        Load(LoadReport report) {
            this.report = report;
            source = report.source();
            isDirect = report.publishers().contains(source);
        }

        String getAddress() {
            return report.relayAddress();
        }

        double getFraction() {
            return report.loadedFraction();
        }

        boolean isSlow() {
            return slowCount > 0;
        }

        double getByteRate() {
            return rate * report.weight();
        }

        boolean isFasterThan(Load other) {
            return rate > MIN_SPEEDUP * other.rate;
        }

        void setSource(String address, boolean isPublisher) {
            source = address;
            isDirect = isPublisher;
            checkedReport = null;
            slowCount = 0;
            rate = Double.NaN;
            hasFailed = false;
        }
    }

    private final Map<String, Tree> treeByTableId = new LinkedHashMap<>();

    /** The sum of {@link Load#getByteRate} over each publisher's streams, when it last had any. It is cleared when no leaf loads. */
    private final Map<String, Double> byteRateByPublisher = new HashMap<>();

    /** Returns the address of a publisher or a relay. */
    synchronized String selectSource(LoadReport report, long nowNanos) {
        treeByTableId.values().removeIf(tree -> tree.removeExpiredLoads(nowNanos));
        if (treeByTableId.isEmpty()) {
            byteRateByPublisher.clear();
        }
        return treeByTableId
                .computeIfAbsent(report.tableId(), _ -> new Tree(nowNanos))
                .selectSource(report, nowNanos);
    }

    private void assignPublisher(Load load) {
        load.setSource("", false);
        load.setSource(Collections.min(load.report.publishers(), Comparator.comparingLong(this::sumWeights)), true);
    }

    /** If the other streams from the publishers are as slow as that of {@code head}, the publishers are the limit. */
    private boolean mayBeBottleneck(Load head) {
        double[] byteRates = treeByTableId.values().stream()
                .flatMap(tree -> tree.loads.stream())
                .filter(load -> load.isDirect && !load.equals(head))
                .mapToDouble(Load::getByteRate)
                .toArray();
        return byteRates.length == 0
                || DoubleStream.of(byteRates).filter(Double::isFinite).average().orElse(0)
                        > MIN_SPEEDUP * head.getByteRate();
    }

    private long sumWeights(String publisher) {
        return streamHeads(publisher).mapToLong(load -> load.report.weight()).sum();
    }

    private Stream<Load> streamHeads(String publisher) {
        return treeByTableId.values().stream().flatMap(tree -> tree.findChildren(publisher));
    }

    private void recordByteRate(String publisher) {
        byteRateByPublisher.put(
                publisher,
                streamHeads(publisher)
                        .mapToDouble(Load::getByteRate)
                        .filter(Double::isFinite)
                        .sum());
    }

    /** A publisher on a slow machine would otherwise delay every leaf of its tables. */
    private boolean tryReplacePublisher(Load head) {
        String publisher = Collections.max(
                head.report.publishers(), Comparator.comparingDouble(address -> estimateByteRate(address, 1)));
        boolean isFaster = !publisher.equals(head.source)
                && estimateByteRate(publisher, 0) > MIN_SPEEDUP * head.getByteRate()
                && estimateByteRate(publisher, 1) > head.getByteRate();
        if (isFaster) {
            head.setSource(publisher, true);
        }
        return isFaster;
    }

    /** Returns a stream's rate with {@code addedCount} more, if the publisher is at its limit. One that has had no stream is worth a try. */
    private double estimateByteRate(String publisher, int addedCount) {
        long headCount = streamHeads(publisher).count();
        return byteRateByPublisher.getOrDefault(publisher, headCount == 0 ? Double.POSITIVE_INFINITY : 0)
                / Math.max(1, headCount + addedCount);
    }

    /** The loads of one table. */
    private final class Tree {
        private final Map<String, Load> loadByAddress = new LinkedHashMap<>();
        private final Collection<Load> loads = loadByAddress.values();
        private long checkNanos;

        Tree(long nowNanos) {
            checkNanos = nowNanos;
        }

        /** Returns whether none is left. */
        boolean removeExpiredLoads(long nowNanos) {
            loads.removeIf(load -> nowNanos - load.reportNanos > EXPIRY_NANOS);
            return loads.isEmpty();
        }

        String selectSource(LoadReport report, long nowNanos) {
            Load load = loadByAddress.computeIfAbsent(report.relayAddress(), _ -> new Load(report));
            load.report = report;
            load.reportNanos = nowNanos;
            if (load.source.isEmpty() || (load.isDirect && !report.publishers().contains(load.source))) {
                replaceSource(load);
            } else if (!load.isDirect && report.isSourceDown() && load.source.equals(report.source())) {
                load.failureCount++;
                Load source = loadByAddress.get(load.source);
                if (source != null) {
                    source.hasFailed = true;
                }
                replaceSource(load);
            } else if (load.checkedReport == null && load.source.equals(report.source())) {
                startInterval(load);
            }
            if (nowNanos - checkNanos >= CHECK_INTERVAL_NANOS) {
                checkNanos = nowNanos;
                checkLoads();
            }
            if (!report.source().isEmpty() && !report.source().equals(load.source)) {
                logger.info(
                        "Moving the load of the leaf at {} from {} to {}, at {}% of the table",
                        load.getAddress(), report.source(), load.source, Math.round(100 * load.getFraction()));
            }
            return load.source;
        }

        private void checkLoads() {
            List<Load> measured = loads.stream()
                    .filter(load -> load.checkedReport != null
                            && load.reportNanos - load.checkedNanos >= CHECK_INTERVAL_NANOS / 2)
                    .toList();
            measured.forEach(this::measureProgress);
            measured.forEach(this::startInterval);
            measured.stream().filter(load -> load.isDirect).forEach(load -> recordByteRate(load.source));
            for (Load load : measured) {
                if (load.hasFailed) {
                    replaceSource(load);
                } else if (load.isSlow() && !(load.isDirect && load.slowCount > 1 && tryReplacePublisher(load))) {
                    improveSource(load);
                }
            }
        }

        private void startInterval(Load load) {
            load.checkedReport = load.report;
            load.checkedNanos = load.reportNanos;
        }

        private void measureProgress(Load load) {
            double progress = load.getFraction()
                    - Objects.requireNonNull(load.checkedReport).loadedFraction();
            load.rate = progress / (load.reportNanos - load.checkedNanos);
            load.slowCount = load.rate * TARGET_LOAD_NANOS < 1 ? load.slowCount + 1 : 0;
            Load source = loadByAddress.get(load.source);
            load.hasFailed = !load.isDirect
                    && progress == 0
                    && (source == null
                            || source.getFraction() < load.getFraction() - MAX_PIPELINE_FRACTION
                            || (source.checkedReport != null
                                    && source.checkedReport.loadedFraction() > load.getFraction())
                            || isDescendant(source, load));
            if (load.hasFailed) {
                load.failureCount++;
            } else if (!load.isDirect && progress > 0) {
                load.failureCount = 0;
            }
        }

        private void replaceSource(Load load) {
            if (load.failureCount == MAX_FAILURE_COUNT && !load.isDirect) {
                logger.warn(
                        "The leaf at {} loads from a publisher, because it got no rows from {} relays, the last at {}. Check that leaves can"
                                + " reach each other's --relay-port",
                        load.getAddress(),
                        load.failureCount,
                        load.source);
            }
            Load relay = findRelay(load);
            if (relay == null) {
                assignPublisher(load);
            } else {
                load.setSource(relay.getAddress(), false);
            }
        }

        /** More streams from the publishers would slow every table down if their links are the limit. */
        private void improveSource(Load load) {
            Load relay = findRelay(load);
            Load source = loadByAddress.get(load.source);
            if (relay != null && (load.isDirect || relay.isFasterThan(load))) {
                load.setSource(relay.getAddress(), false);
            } else if (source != null && !source.isFasterThan(load)) {
                if (source.isDirect
                        && source.isSlow()
                        && !load.wasDemoted
                        && mayBeBottleneck(source)
                        && countChildren(load) < MAX_CHILD_COUNT
                        && source.getFraction() - load.getFraction() < MAX_PIPELINE_FRACTION) {
                    source.wasDemoted = true;
                    source.setSource(load.getAddress(), false);
                    assignPublisher(load);
                }
            } else if (!load.isDirect
                    && load.slowCount > 1
                    && (source == null || !source.isSlow())
                    && loads.stream().filter(other -> other.isDirect).count() < MAX_CHILD_COUNT) {
                assignPublisher(load);
            }
        }

        private @Nullable Load findRelay(Load load) {
            return loads.stream()
                    .filter(relay -> load.failureCount < MAX_FAILURE_COUNT
                            && !relay.hasFailed
                            && !relay.getAddress().equals(load.source)
                            && relay.getFraction() >= load.getFraction()
                            && countChildren(relay) < MAX_CHILD_COUNT
                            && !isDescendant(relay, load))
                    .min(Comparator.comparing(
                                    (Load relay) -> load.isSlow() ? !relay.isFasterThan(load) : relay.isSlow())
                            .thenComparingLong(this::countChildren)
                            .thenComparingDouble(relay -> -relay.getFraction()))
                    .orElse(null);
        }

        /** Counts a load as its own descendant. The sources that another tracker has assigned may form a cycle. */
        private boolean isDescendant(Load load, Load ancestor) {
            return Stream.iterate(load, Objects::nonNull, child -> loadByAddress.get(child.source))
                    .limit(loads.size())
                    .anyMatch(ancestor::equals);
        }

        private long countChildren(Load load) {
            return findChildren(load.getAddress()).count();
        }

        private Stream<Load> findChildren(String address) {
            return loads.stream().filter(load -> load.source.equals(address));
        }
    }
}
