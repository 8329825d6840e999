package io.trimfan.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.feature.Scope;
import io.trimfan.root.api.call.EventBatch;
import io.trimfan.root.api.json.JsonCodec;
import io.trimfan.store.EntityEvent;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.PendingWrite;
import io.trimfan.store.backend.StoreFutures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Decodes records, and applies their changes to the store in order. One thread uses it. */
final class RecordWriter {
    /** A default TTL may change, and a write keeps the one that it got. */
    private static final Duration MAX_DEFAULT_TTL_AGE = Duration.ofSeconds(5);

    private static final int MAX_CALL_EVENT_COUNT = 32_768;
    private static final long MAX_CALL_BYTES = 16 << 20;

    private final FeatureStore store;
    private final CatalogCache catalogs;
    private final Map<ChangeOutcome, Counter> rowCounters;

    RecordWriter(FeatureStore store, CatalogCache catalogs, MeterRegistry meters) {
        this.store = store;
        this.catalogs = catalogs;
        rowCounters = Maps.toMap(
                List.of(ChangeOutcome.values()),
                outcome -> meters.counter(
                        "trimfan.consumer.rows",
                        "outcome",
                        outcome.isSkipped() ? outcome.name().toLowerCase(Locale.ROOT) : "applied"));
    }

    /**
     * Decodes {@code records} and sends their changes. If this throws because the store or the registry fails, any of them may have applied.
     *
     * @param barrier runs before each call to the store, and returns once all earlier records are applied. So their commit overlaps the decoding and encoding.
     */
    PendingRecords submitRecords(Iterable<ConsumerRecord<byte[], byte[]>> records, Runnable barrier) {
        long startNanos = System.nanoTime();
        Map<ConsumerRecord<byte[], byte[]>, String> rejections = new LinkedHashMap<>();
        Map<Scope, StoreCall> callsByScope = new EnumMap<>(Scope.class);
        for (ConsumerRecord<byte[], byte[]> record : records) {
            switch (decodeWithCurrentCatalog(record, startNanos)) {
                case Rejected(String reason) -> rejections.put(record, reason);
                case Decoded(EventBatch batch) -> {
                    for (EntityEvent event : batch.events()) {
                        StoreCall call = callsByScope.computeIfAbsent(batch.scope(), StoreCall::new);
                        call.addEvent(record, event);
                        // Records can be thousands of times larger once decoded.
                        if (call.isFull()) {
                            Supplier<SubmittedCall> submission = call.encodeEvents();
                            barrier.run();
                            submission.get().awaitOutcomes(rejections);
                            callsByScope.remove(batch.scope());
                        }
                    }
                }
            }
        }
        List<Supplier<SubmittedCall>> submissions =
                callsByScope.values().stream().map(StoreCall::encodeEvents).toList();
        barrier.run();
        List<SubmittedCall> calls = submissions.stream().map(Supplier::get).toList();
        return () -> {
            // After a failure, no call may still be in progress when the records are repeated.
            calls.forEach(
                    call -> call.futureOutcomes.exceptionally(_ -> List.of()).join());
            calls.forEach(call -> call.awaitOutcomes(rejections));
            return rejections;
        };
    }

    /** Records whose changes the store has been sent. */
    interface PendingRecords {
        /**
         * Returns once the store has acknowledged every change that can apply, with the reason for each record that has one that cannot.
         *
         * @throws TrimfanException if the store fails. Any of the changes may then have applied.
         */
        Map<ConsumerRecord<byte[], byte[]>, String> awaitRejections();
    }

    private sealed interface Decoding {}

    private record Decoded(EventBatch batch) implements Decoding {}

    private record Rejected(String reason) implements Decoding {}

    /** A record is rejected only by a catalog that is newer than it, since its producer may have just added a feature. */
    @SuppressWarnings("ReferenceEquality") // Comparing the features would cost more than decoding again.
    private Decoding decodeWithCurrentCatalog(ConsumerRecord<byte[], byte[]> record, long receivedNanos) {
        Catalog cached = catalogs.getCatalog();
        Decoding decoding = decodeRecord(record, cached);
        if (decoding instanceof Decoded(EventBatch batch) && !batch.hasDefaultTtl()) {
            return decoding;
        }
        Catalog current = catalogs.fetchCatalogAsOf(
                decoding instanceof Rejected ? receivedNanos : receivedNanos - MAX_DEFAULT_TTL_AGE.toNanos());
        return current == cached ? decoding : decodeRecord(record, current);
    }

    private static Decoding decodeRecord(ConsumerRecord<byte[], byte[]> record, Catalog catalog) {
        if (record.value() == null) {
            return new Rejected("the record has no value; a deletion is a JSON object with the operation 'delete'");
        }
        try {
            return new Decoded(JsonCodec.INSTANCE.decodeStreamRecord(record.value(), catalog));
        } catch (TrimfanException e) {
            return new Rejected(String.valueOf(e.getMessage()));
        }
    }

    /** The events of one scope that have not been sent yet. */
    private final class StoreCall {
        private final Scope scope;
        private final List<ConsumerRecord<byte[], byte[]>> sources = new ArrayList<>();
        private final List<EntityEvent> events = new ArrayList<>();
        private long byteCount;

        StoreCall(Scope scope) {
            this.scope = scope;
        }

        void addEvent(ConsumerRecord<byte[], byte[]> source, EntityEvent event) {
            sources.add(source);
            events.add(event);
            byteCount += event.getByteCount();
        }

        boolean isFull() {
            return events.size() == MAX_CALL_EVENT_COUNT || byteCount >= MAX_CALL_BYTES;
        }

        /** Returns what submits the events. */
        Supplier<SubmittedCall> encodeEvents() {
            Supplier<PendingWrite> submission = store.prepareRows(scope, events);
            return () -> new SubmittedCall(this, submission.get());
        }
    }

    private final class SubmittedCall {
        private final Scope scope;
        private final List<ConsumerRecord<byte[], byte[]>> sources;
        // The events themselves would survive the garbage collections during the next decoding.
        private final long[] ids;
        private final PendingWrite write;
        private final CompletableFuture<List<ChangeOutcome>> futureOutcomes;

        SubmittedCall(StoreCall call, PendingWrite write) {
            scope = call.scope;
            sources = call.sources;
            ids = call.events.stream().mapToLong(EntityEvent::id).toArray();
            this.write = write;
            futureOutcomes = write.uncheckedOutcomes();
        }

        void awaitOutcomes(Map<ConsumerRecord<byte[], byte[]>, String> rejections) {
            List<ChangeOutcome> outcomes = StoreFutures.awaitResult(futureOutcomes);
            if (outcomes.contains(ChangeOutcome.OLD_RULE_VERSION)) {
                // This throws, with the advice to upgrade.
                var _ = StoreFutures.awaitResult(write.results());
            }
            for (int index = 0; index < outcomes.size(); index++) {
                ChangeOutcome outcome = outcomes.get(index);
                requireNonNull(rowCounters.get(outcome)).increment();
                if (outcome == ChangeOutcome.TOO_LARGE || outcome == ChangeOutcome.MALFORMED_ENTITY) {
                    rejections.putIfAbsent(
                            sources.get(index),
                            "%s id=%d is unchanged, because %s; the record's other rows may have applied"
                                    .formatted(
                                            scope,
                                            ids[index],
                                            outcome == ChangeOutcome.TOO_LARGE
                                                    ? "it would exceed a size limit"
                                                    : "its stored row is malformed"));
                }
            }
        }
    }
}
