package io.trimfan.bench.monitor;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.partitioningBy;

import com.google.common.collect.Maps;
import io.trimfan.bench.history.BenchClock;
import io.trimfan.bench.history.Trial;
import io.trimfan.bench.history.TrialClock;
import io.trimfan.bench.monitor.Measurements.LeafInterval;
import io.trimfan.launcher.NodeRole;
import java.net.http.HttpClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Samples a cluster during one trial. Each node has its own virtual thread, so a paused node delays no other. */
public final class ClusterMonitor {
    public static final String LEAF_RECEIVED_BYTES = "trimfan_leaf_received_bytes_total";
    public static final String PUBLISHER_FETCHED_ROWS = "trimfan_publisher_fetch_rows_total";
    public static final String LEAF_LOADED_BYTES = "trimfan_leaf_loaded_bytes_total";

    // A scrape under load reads these at different times, so their ratio is exact only between scrapes of an idle root.
    private static final Set<String> WHOLE_RUN_SERIES =
            Set.of("trimfan_root_replies_total", "trimfan_root_resident_replies_total");

    private static final Pattern LEAF_PARTITION = Pattern.compile("trimfan_leaf_info\\{.*partition=\"([^\"]+)");

    private static final int ROOT_PERIOD_SECONDS = 1;
    // A scrape costs a leaf as much CPU as dozens of requests, so leaves are scraped rarely and at different times.
    private static final int LEAF_PERIOD_SECONDS = 5;
    // With more nodes the periods grow, so that the scrapes do not take the first driver's cores and link.
    private static final double MAX_SCRAPES_PER_SECOND = 30;
    private static final int PROCESS_PERIOD_SECONDS = 5;
    // All nodes are scraped at once when counting starts. That burst belongs in the warm-up.

    private final Map<MetricsEndpoint, CounterScraper> scrapers;
    private final ProcessSampler processSampler;
    private final Set<String> interruptedLeaves = ConcurrentHashMap.newKeySet();

    // Guarded by this.
    private final Map<String, Double> counters = new TreeMap<>();
    private final Map<String, Double> cpuSecondsByRole = new TreeMap<>();
    private final List<LeafInterval> leafIntervals = new ArrayList<>();
    private final Map<Integer, Double> sentBytesBySecond = new TreeMap<>();
    private final Map<Integer, Double> responseCountBySecond = new TreeMap<>();

    private final Map<String, Measurements.LeafLoad> loadByLeaf = new TreeMap<>();
    private final Map<String, String> partitionByLeaf = new HashMap<>();
    private double loadedBytes;

    private volatile double origin;

    /** Takes each node's first sample. */
    public ClusterMonitor(
            HttpClient client,
            List<MetricsEndpoint> endpoints,
            List<String> offlineLeaves,
            List<LocalProcess> processes) {
        scrapers = Maps.toMap(endpoints, endpoint -> new CounterScraper(client, endpoint.uri()));
        processSampler = new ProcessSampler(processes);
        interruptedLeaves.addAll(offlineLeaves);
        scrapeAllNodes();
    }

    /** Samples in the background from the end of the warm-up until the trial ends. */
    public CompletableFuture<?> startSampling(TrialClock clock) {
        origin = clock.getOrigin();
        List<CompletableFuture<?>> tasks = new ArrayList<>();
        tasks.add(startSchedule(PROCESS_PERIOD_SECONDS, PROCESS_PERIOD_SECONDS, clock, this::sampleProcesses));
        scrapers.keySet().stream()
                .collect(partitioningBy(endpoint -> endpoint.role() == NodeRole.ROOT))
                .forEach((isRoot, endpoints) -> {
                    double period = Math.max(
                            isRoot ? ROOT_PERIOD_SECONDS : LEAF_PERIOD_SECONDS,
                            Math.ceil(endpoints.size() / MAX_SCRAPES_PER_SECOND));
                    // Simultaneous scrapes would delay the responses that arrive on this machine's link.
                    for (int index = 0; index < endpoints.size(); index++) {
                        MetricsEndpoint endpoint = endpoints.get(index);
                        double offset = period * (index + 1) / endpoints.size();
                        tasks.add(startSchedule(offset, period, clock, () -> scrapeNode(endpoint)));
                    }
                });
        return CompletableFuture.allOf(tasks.toArray(CompletableFuture<?>[]::new));
    }

    /** Takes each node's last sample. Call it after the sampling has ended and the last response has arrived. */
    public Measurements finishSampling() {
        sampleProcesses();
        scrapeAllNodes();
        // The operating system's figure replaces a node's own wherever the node is on this machine.
        cpuSecondsByRole.putAll(processSampler.getCpuSecondsByRole());
        return new Measurements(
                origin - Trial.MEASUREMENT_LEAD_SECONDS,
                counters,
                cpuSecondsByRole,
                loadedBytes
                        + scrapers.values().stream()
                                .mapToDouble(scraper -> scraper.getFirstValue(LEAF_LOADED_BYTES))
                                .sum(),
                leafIntervals,
                interruptedLeaves,
                sentBytesBySecond,
                responseCountBySecond,
                processSampler.getSamples(),
                loadByLeaf);
    }

    private CompletableFuture<?> startSchedule(double offset, double period, TrialClock clock, Runnable task) {
        return startTask(() -> {
            BenchClock.sleepUntil(origin - Trial.MEASUREMENT_LEAD_SECONDS);
            task.run();
            for (double second = offset;
                    second < clock.getDurationSeconds() && clock.isRunning() && clock.waitForSecond(second);
                    second += period) {
                task.run();
            }
        });
    }

    private static CompletableFuture<?> startTask(Runnable task) {
        return CompletableFuture.runAsync(task, Thread::startVirtualThread);
    }

    private void sampleProcesses() {
        processSampler.takeSample((int) (BenchClock.getSeconds() - origin));
    }

    private void scrapeAllNodes() {
        double start = BenchClock.getSeconds();
        scrapers.keySet().stream()
                .map(endpoint -> startTask(() -> scrapeNode(endpoint)))
                .toList()
                .forEach(CompletableFuture::join);
        scrapers.forEach((endpoint, scraper) -> {
            if (!scraper.hasScrapedSince(start)) {
                interruptedLeaves.add(endpoint.nodeId());
            }
        });
    }

    private void scrapeNode(MetricsEndpoint endpoint) {
        requireNonNull(scrapers.get(endpoint)).scrapeIncrease().ifPresent(increase -> addIncrease(endpoint, increase));
    }

    private synchronized void addIncrease(MetricsEndpoint endpoint, CounterScraper.Increase increase) {
        String partition = findPartition(endpoint, increase);
        if (partition != null) {
            String previousPartition = partitionByLeaf.put(endpoint.nodeId(), partition);
            boolean hasMoved = !partition.equals(requireNonNullElse(previousPartition, endpoint.partition()));
            if (hasMoved) {
                loadByLeaf.remove(endpoint.nodeId());
            }
            leafIntervals.add(new LeafInterval(
                    endpoint.nodeId(),
                    partition,
                    hasMoved || increase.endValues().getOrDefault("trimfan_leaf_moving", 0.0) > 0,
                    increase.start(),
                    increase.end(),
                    increase.getValue(LEAF_RECEIVED_BYTES),
                    increase.getValue("trimfan_leaf_required_bytes_total"),
                    increase.getValue("trimfan_leaf_scored_candidates_total")));
            loadedBytes += increase.getValue(LEAF_LOADED_BYTES);
            if (increase.restarted()) {
                interruptedLeaves.add(endpoint.nodeId());
            }
        }
        if (increase.start() < origin - Trial.MEASUREMENT_LEAD_SECONDS) {
            Maps.filterKeys(increase.bySeries(), WHOLE_RUN_SERIES::contains)
                    .forEach((series, value) -> counters.merge(series, value, Double::sum));
            return;
        }
        increase.bySeries().forEach((series, value) -> counters.merge(series, value, Double::sum));
        cpuSecondsByRole.merge(
                endpoint.role().toString(), increase.getValue(CounterScraper.CPU_NANOS) / 1e9, Double::sum);
        if (partition != null) {
            loadByLeaf.merge(
                    endpoint.nodeId(),
                    new Measurements.LeafLoad(
                            partition,
                            increase.getValue("trimfan_leaf_scored_requests_total"),
                            increase.getValue(CounterScraper.CPU_NANOS) / 1e9),
                    Measurements.LeafLoad::addLoad);
        }
        addRate(increase, "trimfan_root_sent_bytes_total", sentBytesBySecond);
        addRate(increase, "trimfan_root_responses_total", responseCountBySecond);
    }

    /** Returns null for another role. A leaf of an earlier release does not name its partition, and cannot move. */
    private static @Nullable String findPartition(MetricsEndpoint endpoint, CounterScraper.Increase increase) {
        return increase.endValues().keySet().stream()
                .map(LEAF_PARTITION::matcher)
                .filter(Matcher::lookingAt)
                .map(matcher -> matcher.group(1))
                .findFirst()
                .orElse(endpoint.partition());
    }

    private void addRate(CounterScraper.Increase increase, String series, Map<Integer, Double> rateBySecond) {
        double rate = increase.getValue(series) / (increase.end() - increase.start());
        for (long second = Math.round(increase.start() - origin);
                second < Math.round(increase.end() - origin);
                second++) {
            rateBySecond.merge((int) second, rate, Double::sum);
        }
    }
}
