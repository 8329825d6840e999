package io.trimfan.kafka;

import com.google.common.base.Throwables;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member of a consumer group. It commits an offset only after the store, or else the dead-letter topic, has acknowledged every
 * earlier record. After a failure it seeks back, so it keeps polling and stays in the group however long the failure lasts.
 * While the store commits one batch, it polls and decodes the next, which it sends only once the first is applied.
 */
final class FeatureConsumer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FeatureConsumer.class);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
    private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final KafkaOptions options;
    private final RecordWriter writer;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final DeadLetterTopic deadLetters;
    private final Counter recordCounter;
    private final Counter deadLetterCounter;
    private final Counter failureCounter;
    private final MultiGauge lagGauge;
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private final RateLimiter warningLimiter = RateLimiter.create(0.1);

    /** The offsets after the records that have been acknowledged, but not committed. */
    private final Map<TopicPartition, OffsetAndMetadata> uncommittedOffsets = new HashMap<>();

    private record Batch(ConsumerRecords<byte[], byte[]> records, RecordWriter.PendingRecords write) {}

    /** The batch that has been sent to the store, until its outcome is known. */
    private @Nullable Batch pendingBatch;

    /** The records of a batch that has failed, until their partitions are rewound. */
    private ConsumerRecords<byte[], byte[]> failedRecords = ConsumerRecords.empty();

    private volatile boolean isReady;

    FeatureConsumer(KafkaOptions options, RecordWriter writer, MeterRegistry meters) {
        this.options = options;
        this.writer = writer;
        consumer = new KafkaConsumer<>(
                options.toClientSettings(), new ByteArrayDeserializer(), new ByteArrayDeserializer());
        deadLetters = new DeadLetterTopic(options);
        recordCounter = meters.counter("trimfan.consumer.records");
        deadLetterCounter = meters.counter("trimfan.consumer.dead.letters");
        failureCounter = meters.counter("trimfan.consumer.failures");
        lagGauge = MultiGauge.builder("trimfan.consumer.lag.records").register(meters);
    }

    void consumeUntilStopped() {
        Stream.concat(options.topics().stream(), Stream.of(options.deadLetterTopic()))
                .forEach(this::checkTopic);
        consumer.subscribe(options.topics(), new RebalanceListener());
        isReady = true;
        while (stopSignal.getCount() > 0) {
            boolean hasSucceeded = trySubmitRecords(consumer.poll(POLL_TIMEOUT));
            commitOffsets();
            updateLag();
            if (!hasSucceeded) {
                var _ = Uninterruptibles.awaitUninterruptibly(stopSignal, RETRY_DELAY);
            }
        }
        settlePendingBatch();
        commitOffsets();
    }

    private void checkTopic(String topic) {
        if (consumer.partitionsFor(topic).isEmpty()) {
            throw new TrimfanException(Code.NOT_FOUND, "Kafka has no topic '%s'", topic);
        }
    }

    /** Finishes the pending batch, and makes {@code records} the next. A failure rewinds to the first record that is not applied. */
    private boolean trySubmitRecords(ConsumerRecords<byte[], byte[]> records) {
        try {
            RecordWriter.PendingRecords write = writer.submitRecords(records, this::finishPendingBatch);
            if (records.isEmpty()) {
                // A poll also passes the markers of transactions.
                uncommittedOffsets.putAll(records.nextOffsets());
            } else {
                pendingBatch = new Batch(records, write);
            }
            return true;
        } catch (TrimfanException | KafkaException e) {
            // In this order, so that the earlier offsets win. A failure to decode has left the batch pending.
            rewindPartitions(records);
            settlePendingBatch();
            isReady = false;
            failureCounter.increment();
            LOG.warn("Cannot apply the records, and will repeat them: {}", describeFailure(e));
            return false;
        }
    }

    private void finishPendingBatch() {
        if (pendingBatch == null) {
            return;
        }
        Batch batch = pendingBatch;
        pendingBatch = null;
        try {
            Map<ConsumerRecord<byte[], byte[]>, String> rejections = batch.write.awaitRejections();
            deadLetters.sendRecords(rejections);
            if (!rejections.isEmpty() && warningLimiter.tryAcquire()) {
                LOG.warn(
                        "Sent {} records to {}, the first because {}",
                        rejections.size(),
                        options.deadLetterTopic(),
                        rejections.values().iterator().next());
            }
            uncommittedOffsets.putAll(batch.records.nextOffsets());
            recordCounter.increment(batch.records.count());
            deadLetterCounter.increment(rejections.size());
            isReady = true;
        } catch (TrimfanException | KafkaException e) {
            failedRecords = batch.records;
            throw e;
        }
    }

    /** Finishes the pending batch, or else rewinds to it. */
    private void settlePendingBatch() {
        try {
            finishPendingBatch();
        } catch (TrimfanException | KafkaException e) {
            LOG.warn("Cannot apply the last batch, so its offsets stay uncommitted: {}", describeFailure(e));
        }
        rewindPartitions(failedRecords);
        failedRecords = ConsumerRecords.empty();
    }

    private void rewindPartitions(ConsumerRecords<byte[], byte[]> records) {
        for (TopicPartition partition : Sets.intersection(records.partitions(), consumer.assignment())) {
            consumer.seek(partition, records.records(partition).getFirst().offset());
        }
    }

    /** A commit that fails is repeated. If another member has the partition by then, it applies those records again. */
    private void commitOffsets() {
        if (uncommittedOffsets.isEmpty()) {
            return;
        }
        try {
            consumer.commitSync(Map.copyOf(uncommittedOffsets), COMMIT_TIMEOUT);
            uncommittedOffsets.clear();
        } catch (CommitFailedException | RebalanceInProgressException | RetriableException e) {
            LOG.info("Cannot commit the offsets yet: {}", describeFailure(e));
        }
    }

    private void updateLag() {
        List<MultiGauge.Row<?>> rows = new ArrayList<>();
        for (TopicPartition partition : consumer.assignment()) {
            consumer.currentLag(partition)
                    .ifPresent(lag -> rows.add(MultiGauge.Row.of(
                            Tags.of("topic", partition.topic(), "partition", Integer.toString(partition.partition())),
                            lag
                                    + (pendingBatch == null
                                            ? 0
                                            : pendingBatch
                                                    .records
                                                    .records(partition)
                                                    .size()))));
        }
        lagGauge.register(rows, /* overwrite= */ true);
    }

    static String describeFailure(RuntimeException failure) {
        return String.valueOf(
                (failure instanceof KafkaException ? Throwables.getRootCause(failure) : failure).getMessage());
    }

    /** Whether the topics exist, and the last batch was applied. Any thread may call this. */
    boolean isReady() {
        return isReady;
    }

    /** Any thread may call this. */
    void requestStop() {
        stopSignal.countDown();
    }

    @Override
    public void close() {
        try (deadLetters) {
            consumer.close();
        }
    }

    private final class RebalanceListener implements ConsumerRebalanceListener {
        @Override
        public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
            LOG.info("Reading the partitions {}", consumer.assignment());
        }

        @Override
        public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
            settlePendingBatch();
            commitOffsets();
            onPartitionsLost(partitions);
        }

        @Override
        public void onPartitionsLost(Collection<TopicPartition> partitions) {
            settlePendingBatch();
            partitions.forEach(uncommittedOffsets::remove);
        }
    }
}
