package io.trimfan.kafka;

import com.google.common.base.Throwables;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member of a consumer group. It commits an offset only after the store, or else the dead-letter topic, has acknowledged every
 * earlier record. After a failure it seeks back, so it keeps polling and stays in the group however long the failure lasts.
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
            ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
            boolean isApplied = tryApplyRecords(records);
            commitOffsets();
            updateLag();
            if (!isApplied) {
                var _ = Uninterruptibles.awaitUninterruptibly(stopSignal, RETRY_DELAY);
            }
        }
    }

    private void checkTopic(String topic) {
        if (consumer.partitionsFor(topic).isEmpty()) {
            throw new TrimfanException(Code.NOT_FOUND, "Kafka has no topic '%s'", topic);
        }
    }

    private boolean tryApplyRecords(ConsumerRecords<byte[], byte[]> records) {
        try {
            Map<ConsumerRecord<byte[], byte[]>, String> rejections = writer.writeRecords(records);
            deadLetters.sendRecords(rejections);
            if (!rejections.isEmpty() && warningLimiter.tryAcquire()) {
                LOG.warn(
                        "Sent {} records to {}, the first because {}",
                        rejections.size(),
                        options.deadLetterTopic(),
                        rejections.values().iterator().next());
            }
            uncommittedOffsets.putAll(records.nextOffsets());
            recordCounter.increment(records.count());
            deadLetterCounter.increment(rejections.size());
            isReady |= !records.isEmpty();
            return true;
        } catch (TrimfanException | KafkaException e) {
            isReady = false;
            failureCounter.increment();
            LOG.warn("Cannot apply {} records, and will repeat them: {}", records.count(), describeFailure(e));
            records.partitions()
                    .forEach(partition -> consumer.seek(
                            partition, records.records(partition).getFirst().offset()));
            return false;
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
                            lag)));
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
            commitOffsets();
            onPartitionsLost(partitions);
        }

        @Override
        public void onPartitionsLost(Collection<TopicPartition> partitions) {
            partitions.forEach(uncommittedOffsets::remove);
        }
    }
}
