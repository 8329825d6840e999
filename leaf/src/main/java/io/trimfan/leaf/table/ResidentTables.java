package io.trimfan.leaf.table;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.catalog.SignatureId;
import io.trimfan.resident.ResidentFormat;
import io.trimfan.resident.table.RowTable;
import io.trimfan.resident.table.TableMemory;
import io.trimfan.stream.RowStream;
import io.trimfan.transport.Scheduler;
import io.trimfan.transport.TablePosition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the candidate features of a leaf's versions, and no others. Thread-safe: only the stream's thread accesses the mutable state,
 * which it publishes as a {@link TableState}. That thread waits for frames, so it must not be one that scores.
 */
public final class ResidentTables implements TableLoader, StreamedTable.Listener {
    private static final long TICK_NANOS = MILLISECONDS.toNanos(250);

    /** A version waits this long for a registered publisher to answer, and then serves plain frames. */
    private static final long CONNECT_TIMEOUT_NANOS = SECONDS.toNanos(5);

    /** A table that failed is loaded again after this time, or as soon as a version has been released. */
    private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(300);

    /**
     * Batches come every 250 ms, and a root applies each 400 ms after its arrival. So a leaf that reports its position after
     * this long without one does so before any root names a row that it lacks.
     */
    private static final long STALL_NANOS = MILLISECONDS.toNanos(400);

    /** The position costs a message per batch and connection, so it is reported only this long after a stall or a rejection. */
    private static final long REPORT_NANOS = SECONDS.toNanos(5);

    /**
     * A version that adds features replaces no other sooner. Their backfill may only just have ended, and until it has reached a root's
     * index, every row would be inline.
     */
    private static final long MIN_LOAD_NANOS = MILLISECONDS.toNanos(1250);
    /** The loads that follow a shrink of the resident set, before a version counts as failed. Each improves the estimate of its size. */
    private static final int MAX_SHRINK_COUNT = 4;

    private static final long SHRINK_RETRY_DELAY_NANOS = SECONDS.toNanos(1);

    /** Memory is committed in advance for the keys of a canary's table and its added values. */
    private static final int RESERVED_BYTES_PER_ORDINAL = 128;

    /** A smaller table takes under half a second of page faults. */
    private static final long MIN_RESERVED_BYTES = 64 << 20;

    private static final Logger logger = LoggerFactory.getLogger(ResidentTables.class);

    /** The tables of one signature. */
    private static final class Version {
        final Signature signature;
        final Signature features;
        List<StreamedTable> tables = List.of();
        long connectedNanos;
        long minSettleNanos;

        @Nullable
        String error;

        long retryNanos;
        long failureNanos;

        /** The tables that it had when it ran out of memory, for as long as a smaller resident set could help. */
        List<StreamedTable> failedTables = List.of();

        int shrinkCount;

        Version(Signature signature) {
            this.signature = signature;
            features = ResidentFormat.selectCandidateFeatures(signature);
        }

        List<RowTable> listRowTables() {
            return tables.stream().map(StreamedTable::getTable).toList();
        }

        boolean isLoaded() {
            return error == null && tables.stream().allMatch(StreamedTable::isLoaded);
        }
    }

    private final Scheduler scheduler;
    private final RowStream stream;
    private final TableMemory memory;
    private final StreamBudget budget;
    private final Counter loadedBytes;
    private final Counter streamedBytes;
    private final Counter receivedBytes;
    private final Map<SignatureId, Version> versions = new LinkedHashMap<>();
    private final List<StreamedTable> tables = new ArrayList<>();
    private volatile String partition;
    private @Nullable TableCapacity capacity;
    private TableCapacity.Outlook outlook = TableCapacity.Outlook.REFUSED;
    private boolean hasPublishers;
    private boolean paused;
    private long reportEndNanos;
    private long minLoadNanos;
    private boolean ticking;
    private volatile Runnable listener = () -> {};
    private volatile BiConsumer<Signature, List<RowTable>> planListener = (_, _) -> {};
    private volatile DoubleSupplier utilizationSource = () -> 0;
    private volatile TableState state = TableState.EMPTY;

    /** {@code scheduler} is that of {@code stream}. */
    public ResidentTables(
            Scheduler scheduler,
            RowStream stream,
            TableMemory memory,
            StreamBudget budget,
            String partition,
            MeterRegistry registry) {
        this.partition = partition;
        this.scheduler = scheduler;
        this.stream = stream;
        this.memory = memory;
        this.budget = budget;
        reportEndNanos = scheduler.getNanoTime();
        loadedBytes = registry.counter("trimfan.leaf.loaded.bytes");
        streamedBytes = registry.counter("trimfan.leaf.streamed.bytes");
        receivedBytes = registry.counter("trimfan.leaf.received.bytes");
        registry.gauge("trimfan.leaf.table.bytes", memory, used -> (double) used.getUsedBytes());
        registry.gauge("trimfan.leaf.table.reserved.bytes", memory, used -> (double) used.getReservedBytes());
        registry.gauge("trimfan.leaf.stream.paused", this, self -> self.state.paused() ? 1 : 0);
    }

    @Override
    public TableState getState() {
        return state;
    }

    @Override
    public void setListener(Runnable stateListener) {
        listener = stateListener;
    }

    /** The stream's thread passes each new signature to {@code newListener}, with the tables that it will read once they have loaded. */
    public void setPlanListener(BiConsumer<Signature, List<RowTable>> newListener) {
        planListener = newListener;
    }

    /** Sets the partition whose replicas the publishers compare this leaf's capacity with. */
    public void setPartition(String newPartition) {
        partition = newPartition;
    }

    /** See {@link TableMemory#setUtilization}. The stream's thread calls {@code source}. */
    public void setUtilizationSource(DoubleSupplier source) {
        utilizationSource = source;
    }

    /** See {@link RowStream#setPublishers}. */
    public void setPublishers(String clusterId, List<String> addresses) {
        scheduler.execute(() -> {
            hasPublishers = !addresses.isEmpty();
            stream.setPublishers(clusterId, addresses);
        });
    }

    @Override
    public void retainSignatures(List<Signature> signatures, boolean isServing) {
        scheduler.execute(() -> {
            minLoadNanos = isServing ? MIN_LOAD_NANOS : 0;
            long nowNanos = scheduler.getNanoTime();
            if (versions.keySet()
                    .retainAll(signatures.stream().map(Signature::getId).toList())) {
                versions.values().forEach(version -> version.retryNanos = nowNanos);
            }
            // New versions are planned first, because they may read columns that only a released one did.
            signatures.forEach(signature ->
                    versions.computeIfAbsent(signature.getId(), _ -> planVersion(new Version(signature), nowNanos)));
            releaseUnusedColumns();
            updateTables();
            if (!ticking) {
                ticking = true;
                scheduler.schedule(TICK_NANOS, this::runTick);
            }
        });
    }

    @Override
    public void onBytes(int byteCount, boolean isLoad) {
        if (isLoad) {
            loadedBytes.increment(byteCount);
        } else {
            streamedBytes.increment(byteCount);
            receivedBytes.increment(byteCount);
            budget.recordStream(byteCount);
        }
    }

    @Override
    public void onBatchEnd(StreamedTable table, boolean isLoad) {
        table.setBatchEndNanos(scheduler.getNanoTime());
        if (isLoad) {
            logger.info(
                    "Loaded a table of {} features and {} MiB, {} ms after its creation",
                    table.getFeatures().getFeatures().size(),
                    table.getTable().getByteSize() >> 20,
                    NANOSECONDS.toMillis(scheduler.getNanoTime() - table.getStartNanos()));
            budget.startGracePeriod(scheduler.getNanoTime());
        }
        if (isLoad || !state.positions().isEmpty()) {
            onChange();
        }
        scheduler.schedule(STALL_NANOS, () -> {
            if (isStalled(table, scheduler.getNanoTime())) {
                updateTables();
            }
        });
    }

    @Override
    public void reportMissingRows() {
        if (state.positions().isEmpty()) {
            scheduler.execute(() -> {
                reportEndNanos = scheduler.getNanoTime() + REPORT_NANOS;
                updateTables();
            });
        }
    }

    @Override
    public void onChange() {
        scheduler.execute(this::updateTables);
    }

    private Version planVersion(Version version, long nowNanos) {
        TablePlan<StreamedTable> plan = TablePlan.planTables(version.features, tables);
        version.tables = new ArrayList<>(plan.tables());
        version.minSettleNanos = nowNanos;
        if (!plan.missingFeatures().getFeatures().isEmpty()) {
            version.minSettleNanos += minLoadNanos;
            tables.add(new StreamedTable(plan.missingFeatures(), memory, stream, this, scheduler::getNanoTime));
            version.tables.addFirst(tables.getLast());
        }
        version.connectedNanos = nowNanos;
        version.error = null;
        version.failedTables = List.of();
        planListener.accept(version.signature, version.listRowTables());
        return version;
    }

    private void runTick() {
        scheduler.schedule(TICK_NANOS, this::runTick);
        memory.setUtilization(utilizationSource.getAsDouble());
        memory.setBusy(budget.hasNewFrames());
        long allowanceBytes = budget.updateBalance(scheduler.getNanoTime());
        memory.setReserveSize(computeReserveSize());
        paused = tables.stream().anyMatch(StreamedTable::isPaused);
        for (StreamedTable table : tables) {
            table.setByteAllowance(
                    allowanceBytes == RowStream.UNLIMITED_BYTES ? allowanceBytes : allowanceBytes / tables.size());
        }
        updateTables();
    }

    /** The reserve does not grow during a load, whose own pages come first. */
    private long computeReserveSize() {
        long size = RESERVED_BYTES_PER_ORDINAL
                * tables.stream()
                        .mapToLong(StreamedTable::getOrdinalCount)
                        .max()
                        .orElse(0);
        if (size < MIN_RESERVED_BYTES) {
            return 0;
        }
        return tables.stream().anyMatch(StreamedTable::isLoading) ? memory.getReservedBytes() : size;
    }

    private void updateTables() {
        long nowNanos = scheduler.getNanoTime();
        if (tables.stream().anyMatch(table -> table.getFailure() != null)) {
            versions.values().forEach(version -> recordFailure(version, nowNanos));
            releaseUnusedColumns();
        }
        updateCapacity(nowNanos);
        for (Version version : versions.values()) {
            if (version.error != null && nowNanos - version.retryNanos >= 0) {
                version.shrinkCount = 0;
                var _ = planVersion(version, nowNanos);
            } else if (outlook == TableCapacity.Outlook.FITS
                    && !version.failedTables.isEmpty()
                    && nowNanos - version.failureNanos >= SHRINK_RETRY_DELAY_NANOS) {
                version.shrinkCount++;
                var _ = planVersion(version, nowNanos);
            }
        }
        publishState(nowNanos);
    }

    private void updateCapacity(long nowNanos) {
        if (capacity == null) {
            capacity = new TableCapacity(stream.openResidentSetChannel(), memory, () -> partition, nowNanos);
        }
        List<StreamedTable> missingTables = versions.values().stream()
                .flatMap(version -> version.failedTables.stream())
                .filter(table -> !tables.contains(table))
                .distinct()
                .toList();
        outlook = capacity.updateCapacity(tables, missingTables, nowNanos);
    }

    private static void recordFailure(Version version, long nowNanos) {
        for (StreamedTable table : version.tables) {
            TrimfanException failure = table.getFailure();
            if (failure != null) {
                version.error = failure.getMessage();
                version.retryNanos = nowNanos + RETRY_DELAY_NANOS;
                version.failureNanos = nowNanos;
                if (failure.getCode() == Code.RESOURCE_EXHAUSTED && version.shrinkCount < MAX_SHRINK_COUNT) {
                    version.failedTables = version.tables;
                }
                version.tables = List.of();
                logger.warn("Cannot hold the rows of {}: {}", version.features, version.error);
                return;
            }
        }
    }

    private void releaseUnusedColumns() {
        for (StreamedTable table : List.copyOf(tables)) {
            List<Version> readers = versions.values().stream()
                    .filter(version -> version.tables.contains(table))
                    .toList();
            if (readers.isEmpty()) {
                tables.remove(table);
                table.close();
            } else if (table.getStreamedFeatures().getFeatures().stream()
                    .anyMatch(feature -> !isRead(feature.name(), readers))) {
                table.narrowFeatures(Signature.of(table.getStreamedFeatures().getFeatures().stream()
                        .filter(feature -> isRead(feature.name(), readers))
                        .toList()));
            }
        }
    }

    private static boolean isRead(String featureName, List<Version> readers) {
        return readers.stream().anyMatch(version -> version.features.indexOf(featureName) >= 0);
    }

    private List<TablePosition> listReportedPositions(long nowNanos) {
        List<StreamedTable> loadedTables =
                tables.stream().filter(StreamedTable::isLoaded).toList();
        if (loadedTables.stream().anyMatch(table -> isStalled(table, nowNanos))) {
            reportEndNanos = nowNanos + REPORT_NANOS;
        }
        return nowNanos - reportEndNanos >= 0
                ? List.of()
                : loadedTables.stream().map(StreamedTable::getPosition).toList();
    }

    private static boolean isStalled(StreamedTable table, long nowNanos) {
        return nowNanos - table.getBatchEndNanos() >= STALL_NANOS;
    }

    private void publishState(long nowNanos) {
        Map<SignatureId, List<RowTable>> tablesBySignature = new LinkedHashMap<>();
        Set<SignatureId> settledIds = new HashSet<>();
        Map<SignatureId, String> errors = new LinkedHashMap<>();
        versions.forEach((id, version) -> {
            if (!version.failedTables.isEmpty() && outlook != TableCapacity.Outlook.REFUSED) {
                return;
            }
            if (version.tables.stream().allMatch(StreamedTable::isConnected)) {
                version.connectedNanos = nowNanos;
            }
            if (version.isLoaded()) {
                tablesBySignature.put(id, version.listRowTables());
            } else if (version.error != null) {
                errors.put(id, version.error);
            }
            long timeoutNanos = hasPublishers ? CONNECT_TIMEOUT_NANOS : 0;
            boolean isLoading = version.tables.stream().allMatch(StreamedTable::isConnected)
                    || nowNanos - version.connectedNanos < timeoutNanos;
            if (version.isLoaded() ? nowNanos - version.minSettleNanos >= 0 : version.error != null || !isLoading) {
                settledIds.add(id);
            }
        });
        if (!tablesBySignature.keySet().equals(state.tablesBySignature().keySet())) {
            budget.startGracePeriod(nowNanos);
            logger.info(
                    "Holding the rows of {} signatures in {} tables of {} MiB",
                    tablesBySignature.size(),
                    tables.size(),
                    memory.getUsedBytes() >> 20);
        }
        TableState newState =
                new TableState(tablesBySignature, settledIds, errors, listReportedPositions(nowNanos), paused);
        if (!newState.equals(state)) {
            state = newState;
            listener.run();
        }
    }
}
