package io.trimfan.publisher.residency;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.trimfan.publisher.table.PublishedRowTable;
import io.trimfan.publisher.table.TableLimits;
import io.trimfan.stream.wire.LeafCapacity;
import io.trimfan.stream.wire.ReportListener;
import io.trimfan.stream.wire.RequestSample;
import io.trimfan.stream.wire.ResidentSetStatus;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a publisher knows of the cluster's memory and requests. A standby keeps it too, so a failover changes neither the set's size
 * nor its rows. Only the publisher's thread uses it, apart from the reports.
 */
public final class ResidentSet implements ReportListener {
    private static final Logger logger = LoggerFactory.getLogger(ResidentSet.class);

    /** The IDs that all roots together report per tick, at most. */
    private static final int TOTAL_SAMPLE_SIZE = 1 << 17;

    /** Applies until the roots have been counted. */
    private static final int FIRST_SAMPLE_SIZE = 1 << 10;

    private static final int ROOT_RETENTION_TICK_COUNT = 20;

    /*
     * An admission costs each leaf one row, and a requested ID that is resident saves one replica of each partition about as much. So
     * these shares keep admissions far below the savings. The second lets an unsuitable set improve, within the slack of promise 4.
     */
    private static final double ADMISSIONS_PER_HIT = 1.0 / 16;
    private static final double ADMISSIONS_PER_REQUESTED_ID = 1.0 / 64;

    /** 16,384 per second, which is less than the updates that a publisher is sized for. */
    private static final int MAX_ADMISSIONS_PER_TICK = 1 << 12;

    /** Earlier estimates of the publisher's own capacity would rest on too few rows. */
    private static final int MEMORY_ESTIMATE_DIVISOR = 64;

    private final PublishedRowTable table;
    private final TableLimits limits;
    private final Popularity popularity;
    private final LeafCapacities leaves = new LeafCapacities();
    private final OrdinalLimit leafLimit = new OrdinalLimit();
    private final OrdinalLimit ownLimit = new OrdinalLimit();
    private final Map<String, Long> sampleTickByRoot = new ConcurrentHashMap<>();
    private final Queue<RequestSample> samples = new ConcurrentLinkedQueue<>();
    private final Semaphore samplePermits = new Semaphore(2 * TOTAL_SAMPLE_SIZE);
    private final Counter residentSamples;
    private final Counter otherSamples;
    private final Counter admissions;
    private final Counter evictions;
    private volatile long tick;
    private long[] missedIds = {};
    private double admissionBudget;
    private boolean partial;
    private boolean shrinking;
    private String limitCause;

    public ResidentSet(PublishedRowTable table, TableLimits limits, long seed, MeterRegistry meterRegistry) {
        this.table = table;
        this.limits = limits;
        limitCause = describeOwnMemory();
        popularity = new Popularity(seed);
        residentSamples = meterRegistry.counter("trimfan.publisher.sampled.ids", "resident", "true");
        otherSamples = meterRegistry.counter("trimfan.publisher.sampled.ids", "resident", "false");
        admissions = meterRegistry.counter("trimfan.publisher.admissions");
        evictions = meterRegistry.counter("trimfan.publisher.evictions");
        Gauge.builder("trimfan.publisher.row.limit", () -> TableLimits.computeRowLimit(getOrdinalLimit()))
                .register(meterRegistry);
        Gauge.builder("trimfan.publisher.partial", () -> partial ? 1 : 0).register(meterRegistry);
    }

    @Override
    public void onCapacity(String nodeId, LeafCapacity capacity) {
        leaves.addReport(nodeId, capacity, tick);
    }

    @Override
    public void onSample(String nodeId, RequestSample sample) {
        sampleTickByRoot.put(nodeId, tick);
        if (sample.ids().length > 0 && samplePermits.tryAcquire(sample.ids().length)) {
            samples.add(sample);
        }
    }

    /** Applies the reports since the previous tick. {@code activeStatus} is that of the publisher that this one follows, if any. */
    @SuppressWarnings("NonAtomicVolatileUpdate") // One thread writes the tick.
    public void handleTick(@Nullable ResidentSetStatus activeStatus) {
        tick++;
        updateLimit();
        if (activeStatus != null) {
            setPartial(activeStatus.partial());
        }
        sampleTickByRoot.values().removeIf(sampleTick -> tick - sampleTick > ROOT_RETENTION_TICK_COUNT);
        popularity.setRowCount(partial ? Math.min(getOrdinalLimit(), table.getOrdinalCount()) : 0);
        applySamples();
        if (partial) {
            popularity.measureRows(table, getOrdinalLimit());
        }
    }

    public ResidentSetStatus getStatus() {
        int rootCount = sampleTickByRoot.size();
        int sampleSize = rootCount == 0
                ? FIRST_SAMPLE_SIZE
                : Math.clamp(Integer.highestOneBit(TOTAL_SAMPLE_SIZE / rootCount), 1, RequestSample.MAX_SIZE);
        return new ResidentSetStatus(
                getOrdinalLimit(),
                shrinking || table.getContentOrdinalCount() > getOrdinalLimit(),
                partial,
                partial ? sampleSize : 0);
    }

    public int getOrdinalLimit() {
        return Math.min(leafLimit.getLimit(), ownLimit.getLimit());
    }

    public Popularity getPopularity() {
        return popularity;
    }

    /** Returns the IDs of this tick's samples that the table lacked, possibly repeated. */
    public LongStream streamMissedIds() {
        return LongStream.of(missedIds);
    }

    /** Returns how many admissions this tick's requests pay for. */
    public int getAdmissionBudget() {
        return (int) admissionBudget;
    }

    /** Whether the store may have candidates that the table lacks. */
    public boolean isPartial() {
        return partial;
    }

    public void setPartial(boolean isPartial) {
        if (isPartial && !partial) {
            logger.warn("The candidates do not fit {}, so only the most requested are resident", limitCause);
        } else if (partial && !isPartial) {
            logger.info("All candidates are resident again");
        }
        partial = isPartial;
    }

    public void setShrinking(boolean isShrinking) {
        shrinking = isShrinking;
    }

    public void recordAdmission() {
        admissions.increment();
    }

    public void recordEviction() {
        evictions.increment();
    }

    private void updateLimit() {
        int previousLimit = getOrdinalLimit();
        leaves.expireReports(tick);
        Optional<LeafCapacities.Report> report = leaves.findLimitingReport();
        // Without any leaf, the limit stays for those that return.
        report.ifPresent(limiting ->
                leafLimit.updateLimit(limiting.capacity().ordinalCount(), table.getOrdinalCount(), partial));
        if (table.getRowByteCount() > limits.maxBytes() / MEMORY_ESTIMATE_DIVISOR) {
            ownLimit.updateLimit(
                    table.estimateOrdinalCapacity(limits.maxBytes(), FrequencySketch.BYTES_PER_ROW),
                    table.getOrdinalCount(),
                    partial);
        }
        if (getOrdinalLimit() != previousLimit) {
            limitCause = ownLimit.getLimit() < leafLimit.getLimit() || report.isEmpty()
                    ? describeOwnMemory()
                    : "the %d MiB of leaf %s"
                            .formatted(
                                    report.get().capacity().memoryBytes() >> 20,
                                    report.get().nodeId());
            logger.info("Up to {} rows fit {}", TableLimits.computeRowLimit(getOrdinalLimit()), limitCause);
        }
    }

    private String describeOwnMemory() {
        return "the publisher's %d MiB".formatted(limits.maxBytes() >> 20);
    }

    private void applySamples() {
        LongStream.Builder missed = LongStream.builder();
        double budget = 0;
        for (int count = samples.size(); count > 0; count--) {
            RequestSample sample = samples.remove();
            long[] ids = sample.ids();
            samplePermits.release(ids.length);
            for (long id : ids) {
                popularity.addSample(id);
            }
            int hitCount = 0;
            for (long id : ids) {
                if (table.findOrdinal(id) == PublishedRowTable.NO_ORDINAL) {
                    missed.add(id);
                } else {
                    hitCount++;
                }
            }
            residentSamples.increment(hitCount);
            otherSamples.increment(ids.length - hitCount);
            budget += sample.requestedCount()
                    * (ADMISSIONS_PER_REQUESTED_ID + ADMISSIONS_PER_HIT * hitCount / ids.length);
        }
        missedIds = missed.build().toArray();
        // Fractions add up, so that a low rate of requests admits rows too.
        admissionBudget = Math.min(MAX_ADMISSIONS_PER_TICK, admissionBudget % 1 + budget / leaves.countReplicas());
    }
}
