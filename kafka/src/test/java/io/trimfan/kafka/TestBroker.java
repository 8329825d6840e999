package io.trimfan.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import io.trimfan.node.PortAllocator;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import kafka.tools.StorageTool;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Time;
import org.jspecify.annotations.Nullable;

/** A Kafka broker in this process, on loopback. */
final class TestBroker implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(90);

    private final String address = "127.0.0.1:" + PortAllocator.reservePortUntilExit();
    private final KafkaRaftServer server;
    private final Admin admin;
    private final KafkaProducer<String, String> producer;

    TestBroker(Path directory) throws IOException {
        String controller = "127.0.0.1:" + PortAllocator.reservePortUntilExit();
        Properties properties = new Properties();
        properties.putAll(Map.of(
                "process.roles",
                "broker,controller",
                "node.id",
                "1",
                "listeners",
                "PLAINTEXT://%s,CONTROLLER://%s".formatted(address, controller),
                "controller.listener.names",
                "CONTROLLER",
                "controller.quorum.voters",
                "1@" + controller,
                "log.dirs",
                directory.resolve("kafka").toString()));
        properties.putAll(Map.of(
                "offsets.topic.replication.factor", "1",
                "offsets.topic.num.partitions", "1",
                "group.initial.rebalance.delay.ms", "0",
                "group.min.session.timeout.ms", "1000",
                "log.cleaner.dedupe.buffer.size", "2097152"));
        Path file = directory.resolve("kafka.properties");
        try (Writer writer = Files.newBufferedWriter(file)) {
            properties.store(writer, null);
        }
        StorageTool.execute(
                new String[] {"format", "--cluster-id=" + Uuid.randomUuid(), "--config=" + file},
                new PrintStream(OutputStream.nullOutputStream(), false, UTF_8));
        server = new KafkaRaftServer(KafkaConfig.fromProps(properties), Time.SYSTEM);
        server.startup();
        admin = Admin.create(createProperties());
        producer = new KafkaProducer<>(createProperties(), new StringSerializer(), new StringSerializer());
    }

    String getAddress() {
        return address;
    }

    Properties createProperties() {
        Properties properties = new Properties();
        properties.setProperty("bootstrap.servers", address);
        return properties;
    }

    void createTopic(String name, int partitionCount, Map<String, String> settings)
            throws ExecutionException, InterruptedException {
        admin.createTopics(List.of(new NewTopic(name, partitionCount, (short) 1).configs(settings)))
                .all()
                .get();
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() ->
                        admin.listOffsets(Map.of(new TopicPartition(name, partitionCount - 1), OffsetSpec.latest()))
                                        .all()
                                        .get()
                                != null);
    }

    /** Sends the values to the first {@code partitionCount} partitions in rotation. */
    void sendRecords(String topic, int partitionCount, List<? extends @Nullable String> values) {
        for (int index = 0; index < values.size(); index++) {
            var _ = producer.send(
                    new ProducerRecord<>(topic, index % partitionCount, "key-" + index, values.get(index)));
        }
        producer.flush();
    }

    /** Waits for the first records of partition 0. */
    List<ConsumerRecord<String, String>> readRecords(String topic, int recordCount) {
        try (KafkaConsumer<String, String> consumer =
                new KafkaConsumer<>(createProperties(), new StringDeserializer(), new StringDeserializer())) {
            TopicPartition partition = new TopicPartition(topic, 0);
            consumer.assign(List.of(partition));
            consumer.seek(partition, 0);
            List<ConsumerRecord<String, String>> records = new ArrayList<>();
            await().atMost(TIMEOUT).pollInSameThread().until(() -> {
                consumer.poll(Duration.ofMillis(100)).forEach(records::add);
                return records.size() >= recordCount;
            });
            return records;
        }
    }

    long fetchCommittedCount(String groupId) throws ExecutionException, InterruptedException {
        return admin.listConsumerGroupOffsets(groupId).partitionsToOffsetAndMetadata().get().values().stream()
                .mapToLong(OffsetAndMetadata::offset)
                .sum();
    }

    void awaitCommittedCount(String groupId, long recordCount) {
        await().atMost(TIMEOUT).until(() -> fetchCommittedCount(groupId), count -> count == recordCount);
    }

    /** Waits until that many members have partitions. */
    void awaitMemberCount(String groupId, int memberCount) {
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> admin.describeConsumerGroups(List.of(groupId)).all().get().get(groupId).members().stream()
                                .filter(member ->
                                        !member.assignment().topicPartitions().isEmpty())
                                .count()
                        == memberCount);
    }

    @Override
    public void close() {
        producer.close();
        admin.close();
        server.shutdown();
        server.awaitShutdown();
    }
}
