package io.trimfan.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Stores the records that cannot be applied, with headers that give the reason and their origin. */
final class DeadLetterTopic implements AutoCloseable {
    private static final int MAX_REASON_LENGTH = 2000;

    private final String topic;
    private final KafkaProducer<byte[], byte[]> producer;

    DeadLetterTopic(KafkaOptions options) {
        topic = options.deadLetterTopic();
        producer =
                new KafkaProducer<>(options.toClientSettings(), new ByteArraySerializer(), new ByteArraySerializer());
    }

    /** Returns once Kafka has acknowledged all of them. A record that is too large for the topic is stored without its content. */
    void sendRecords(Map<ConsumerRecord<byte[], byte[]>, String> reasonsByRecord) {
        Map<ConsumerRecord<byte[], byte[]>, Future<?>> sends = new LinkedHashMap<>();
        reasonsByRecord.forEach((record, reason) -> sends.put(
                record,
                sendRecord(
                        new ProducerRecord<>(
                                topic,
                                null,
                                record.key(),
                                record.value(),
                                List.of(record.headers().toArray())),
                        record,
                        reason)));
        reasonsByRecord.forEach((record, reason) -> {
            try {
                awaitSend(requireNonNull(sends.get(record)));
            } catch (RecordTooLargeException _) {
                awaitSend(sendRecord(
                        new ProducerRecord<>(topic, new byte[0]),
                        record,
                        "the content is too large for this topic or for max.request.size; " + reason));
            }
        });
    }

    private Future<?> sendRecord(
            ProducerRecord<byte[], byte[]> letter, ConsumerRecord<byte[], byte[]> source, String reason) {
        letter.headers()
                .add(
                        "trimfan.reason",
                        Ascii.truncate(reason, MAX_REASON_LENGTH, "...").getBytes(UTF_8))
                .add(
                        "trimfan.source",
                        "%s/%d/%d"
                                .formatted(source.topic(), source.partition(), source.offset())
                                .getBytes(UTF_8));
        Future<?> send = producer.send(letter);
        if (send.isDone() && !isTooLarge(send)) {
            // Each further send would wait for the topic's metadata again.
            awaitSend(send);
        }
        return send;
    }

    private static boolean isTooLarge(Future<?> send) {
        return send.state() == Future.State.FAILED && send.exceptionNow() instanceof RecordTooLargeException;
    }

    private static void awaitSend(Future<?> send) {
        try {
            var _ = Uninterruptibles.getUninterruptibly(send);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof KafkaException cause ? cause : new KafkaException(e.getCause());
        }
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
    }
}
