package io.trimfan.kafka;

import static io.trimfan.core.TrimfanException.invalidArgument;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;

/**
 * What a consumer reads, and how it reaches Kafka.
 *
 * @param properties the user's settings of both the consumer and the producer, each of which ignores the other's
 */
record KafkaOptions(Properties properties, String groupId, List<String> topics, String deadLetterTopic) {
    /** Other values could lose a record. */
    private static final Map<String, String> REQUIRED_SETTINGS = Map.of(
            ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, "false",
            ProducerConfig.ACKS_CONFIG, "all");

    private static final Map<String, String> DEFAULT_SETTINGS = Map.of(
            ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest",
            ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed",
            ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, "false",
            // Each batch waits for the store's fsync and for its commit.
            ConsumerConfig.MAX_POLL_RECORDS_CONFIG, "20000",
            // The producer's whole buffer. Its own default of 1 MiB would drop content that the dead-letter topic
            // accepts.
            ProducerConfig.MAX_REQUEST_SIZE_CONFIG, "33554432",
            // The partitions of a killed process wait this long.
            ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG, "10000");

    KafkaOptions {
        if (topics.contains(deadLetterTopic)) {
            throw invalidArgument("--dead-letter-topic '%s' is also one of --topics", deadLetterTopic);
        }
        REQUIRED_SETTINGS.forEach((key, expected) -> {
            if (!properties.getProperty(key, expected).strip().equals(expected)) {
                throw invalidArgument(
                        "--kafka-config has %s=%s, expected %s or none", key, properties.getProperty(key), expected);
            }
        });
    }

    Map<String, Object> toClientSettings() {
        Map<String, Object> settings = new HashMap<>(DEFAULT_SETTINGS);
        if (properties
                .getProperty(ConsumerConfig.GROUP_PROTOCOL_CONFIG, "")
                .strip()
                .equalsIgnoreCase("consumer")) {
            // With that protocol the broker sets it, and the client refuses a value.
            settings.remove(ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG);
        }
        properties.stringPropertyNames().forEach(key -> settings.put(key, properties.getProperty(key)));
        settings.putAll(REQUIRED_SETTINGS);
        settings.put(ConsumerConfig.GROUP_ID_CONFIG, groupId);
        return settings;
    }
}
