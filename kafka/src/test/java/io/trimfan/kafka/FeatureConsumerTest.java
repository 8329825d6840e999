package io.trimfan.kafka;

import static io.trimfan.kafka.CounterStream.formatUpdate;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.feature.Scope;
import io.trimfan.node.Credentials;
import io.trimfan.store.EntityEvent;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.PendingWrite;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Consumers in this process, between a real broker and a SQLite store. */
final class FeatureConsumerTest {
    private static final int PARTITION_COUNT = 4;

    private static TestBroker broker;

    private final String topic = "events-" + UUID.randomUUID();
    private final String deadLetterTopic = topic + "-dead";
    private final long nowMillis = System.currentTimeMillis();
    private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
    private final List<Runnable> stopActions = new ArrayList<>();
    private volatile Catalog catalog = CounterStream.CATALOG;
    private volatile boolean isRegistryDown;
    private String storeUri;
    private FeatureStore store;

    @BeforeAll
    static void startBroker(@TempDir Path directory) throws IOException {
        broker = new TestBroker(directory);
    }

    @AfterAll
    static void stopBroker() {
        broker.close();
    }

    @BeforeEach
    void createTopicsAndStore(@TempDir Path directory) throws Exception {
        broker.createTopic(topic, PARTITION_COUNT, Map.of());
        broker.createTopic(deadLetterTopic, 1, Map.of("max.message.bytes", "50000"));
        storeUri = "sqlite:" + directory.resolve("features.db");
        store = FeatureStore.open(storeUri);
    }

    @AfterEach
    void stopConsumers() {
        stopActions.forEach(Runnable::run);
        store.close();
    }

    @Test
    void shuffledAndRepeatedEventsApplyWhileMembersJoinAndLeave() {
        CounterStream stream = new CounterStream(1000);
        List<String> records = stream.getRecords();
        startConsumer();
        broker.sendRecords(topic, PARTITION_COUNT, records.subList(0, 1500));
        startConsumer();
        broker.sendRecords(topic, PARTITION_COUNT, records.subList(1500, 3000));
        broker.awaitMemberCount(topic, 2);
        broker.sendRecords(topic, PARTITION_COUNT, records.subList(3000, records.size()));
        stopActions.removeFirst().run();

        broker.awaitCommittedCount(topic, records.size());

        stream.assertRows(store);
        assertThat(countEvents("dead.letters")).isZero();
    }

    @Test
    void badRecordsGoToTheDeadLetterTopicWithTheirReasons() throws Exception {
        String user = "{\"operation\":\"write\",\"scope\":\"user\",\"rows\":[{\"id\":%d,\"history\":[1]}]}";
        startConsumer();
        broker.sendRecords(topic, 1, List.of(user.formatted(9)));
        broker.awaitCommittedCount(topic, 1);
        try (Connection connection = DriverManager.getConnection("jdbc:" + storeUri);
                Statement statement = connection.createStatement()) {
            statement.executeUpdate("UPDATE user_rows SET row = x'FF'");
        }
        List<String> records = Arrays.asList(
                "{",
                formatUpdate(1, "likes", 5, nowMillis),
                null,
                formatUpdate(1, "views", 5, nowMillis),
                "{\"operation\":\"increment\"}",
                "x".repeat(100_000),
                user.formatted(9),
                user.formatted(10));

        broker.sendRecords(topic, 1, records);
        broker.awaitCommittedCount(topic, 1 + records.size());

        List<ConsumerRecord<String, String>> letters = broker.readRecords(deadLetterTopic, 6);
        assertThat(letters.stream()
                        .map(letter -> getHeader(letter, "trimfan.source").replace(topic, "") + " "
                                + getHeader(letter, "trimfan.reason"))
                        .sorted())
                .satisfiesExactly(
                        text -> assertThat(text).contains("/0/1 ", "is invalid"),
                        text -> assertThat(text).contains("/0/3 ", "has no value"),
                        text -> assertThat(text).contains("/0/4 ", "feature 'views'"),
                        text -> assertThat(text).contains("/0/5 ", "operation is 'increment'"),
                        text -> assertThat(text).contains("/0/6 ", "too large for this topic"),
                        text -> assertThat(text).contains("/0/7 ", "user id=9", "malformed"));
        assertThat(letters.getFirst().key() + letters.getFirst().value()).isEqualTo("key-0{");
        assertThat(store.fetchRows(Scope.CANDIDATE, new long[] {1}).join()).doesNotContainNull();
        assertThat(store.fetchRows(Scope.USER, new long[] {10}).join()).doesNotContainNull();
    }

    @Test
    void deadLetterKeepsAValueAboveTheDefaultRequestSize() throws Exception {
        String largeTopic = topic + "-large";
        broker.createTopic(largeTopic, 1, Map.of("max.message.bytes", "3000000"));
        ConsumerRecord<byte[], byte[]> record = new ConsumerRecord<>(topic, 0, 0, null, new byte[2_000_000]);

        try (DeadLetterTopic deadLetters =
                new DeadLetterTopic(new KafkaOptions(broker.createProperties(), topic, List.of(topic), largeTopic))) {
            deadLetters.sendRecords(Map.of(record, "invalid"));
        }

        assertThat(broker.readRecords(largeTopic, 1).getFirst().serializedValueSize())
                .isEqualTo(2_000_000);
    }

    @Test
    void noOffsetIsCommittedWhileTheStoreRefusesWrites() throws Exception {
        CounterStream stream = new CounterStream(20);
        FeatureStore.setFenced(storeUri, Credentials.NONE, true);
        broker.sendRecords(topic, 1, stream.getRecords());
        startConsumer();

        await().atMost(TestBroker.TIMEOUT).until(() -> countEvents("failures") >= 2);
        assertThat(broker.fetchCommittedCount(topic)).isZero();
        awaitLag(stream.getRecords().size());

        FeatureStore.setFenced(storeUri, Credentials.NONE, false);
        broker.awaitCommittedCount(topic, stream.getRecords().size());
        stream.assertRows(store);
        awaitLag(0);
    }

    @Test
    void batchThatFailsWhileTheNextIsDecodedIsRepeatedFirst() {
        int recordCount = 450;
        String write = "{\"operation\":\"write\",\"scope\":\"user\",\"rows\":[{\"id\":%d,\"history\":[]}]}";
        broker.sendRecords(
                topic,
                1,
                IntStream.range(0, recordCount).mapToObj(write::formatted).toList());
        List<Long> writtenIds = new CopyOnWriteArrayList<>();
        AtomicInteger callCount = new AtomicInteger();

        startConsumer(interceptWrites((scope, events) -> {
            if (callCount.incrementAndGet() % 3 == 2) {
                return createFailedWrite();
            }
            events.forEach(event -> writtenIds.add(event.id()));
            return store.submitRows(scope, events);
        }));

        broker.awaitCommittedCount(topic, recordCount);
        assertThat(writtenIds)
                .isEqualTo(LongStream.range(0, recordCount).boxed().toList());
        assertThat(countEvents("failures")).isGreaterThanOrEqualTo(2);
    }

    @Test
    void batchBeforeOneThatWaitsForTheRegistryIsCommitted() throws Exception {
        List<String> records = new ArrayList<>(Collections.nCopies(100, formatUpdate(1, "likes", 5, nowMillis)));
        records.add(formatUpdate(1, "views", 5, nowMillis));
        // One fetch returns them all, and a poll the first 100.
        broker.sendRecords(topic, 1, records);

        startConsumer(interceptWrites((scope, events) -> {
            isRegistryDown = true;
            return store.submitRows(scope, events);
        }));

        await().atMost(TestBroker.TIMEOUT).until(() -> countEvents("failures") >= 2);
        assertThat(broker.fetchCommittedCount(topic)).isEqualTo(100);
        assertThat(countEvents("records")).isEqualTo(100);
    }

    @Test
    void recordWithAnUnknownFeatureWaitsForTheRegistry() throws Exception {
        startConsumer();
        isRegistryDown = true;
        broker.sendRecords(topic, 1, List.of(formatUpdate(1, "likes", 5, nowMillis)));
        broker.awaitCommittedCount(topic, 1);
        catalog = catalog.merge(catalog.parseAdditions("""
                {"features":[{"name":"views","scope":"candidate","type":"int32","group":"reach"}],
                 "cold_start":[{"scope":"candidate","group":"reach","values":{"views":0}}]}""".getBytes(UTF_8)));

        broker.sendRecords(topic, 1, List.of(formatUpdate(1, "views", 5, nowMillis)));
        await().atMost(TestBroker.TIMEOUT).until(() -> countEvents("failures") >= 1);
        assertThat(broker.fetchCommittedCount(topic)).isOne();
        isRegistryDown = false;

        broker.awaitCommittedCount(topic, 2);
        assertThat(store.fetchRows(Scope.CANDIDATE, new long[] {1}).join()[0].toValues())
                .containsKey("views");
    }

    @Test
    void unsafeOptionsAndMissingTopicsAreRefused() {
        Properties properties = broker.createProperties();
        properties.setProperty("enable.auto.commit", "true");
        assertThatThrownBy(() -> new KafkaOptions(properties, topic, List.of(topic), deadLetterTopic))
                .hasMessageContaining("enable.auto.commit=true");
        assertThatThrownBy(() -> new KafkaOptions(broker.createProperties(), topic, List.of(topic), topic))
                .hasMessageContaining("also one of --topics");

        KafkaOptions options = new KafkaOptions(broker.createProperties(), topic, List.of(topic), "mistyped");
        try (CatalogCache catalogs = new CatalogCache(this::readCatalog);
                FeatureConsumer consumer =
                        new FeatureConsumer(options, new RecordWriter(store, catalogs, meters), meters)) {
            assertThatThrownBy(consumer::consumeUntilStopped).hasMessage("Kafka has no topic 'mistyped'");
        }
    }

    private void startConsumer() {
        startConsumer(store);
    }

    private void startConsumer(FeatureStore target) {
        CatalogCache catalogs = new CatalogCache(this::readCatalog);
        Properties properties = broker.createProperties();
        properties.setProperty("heartbeat.interval.ms", "200");
        properties.setProperty("max.poll.records", "100");
        FeatureConsumer consumer = new FeatureConsumer(
                new KafkaOptions(properties, topic, List.of(topic), deadLetterTopic),
                new RecordWriter(target, catalogs, meters),
                meters);
        CompletableFuture<?> run = CompletableFuture.runAsync(
                () -> {
                    try (catalogs;
                            consumer) {
                        consumer.consumeUntilStopped();
                    }
                },
                task -> new Thread(task).start());
        stopActions.add(() -> {
            consumer.requestStop();
            run.join();
        });
    }

    private static FeatureStore interceptWrites(BiFunction<Scope, List<EntityEvent>, PendingWrite> interceptor) {
        return Reflection.newProxy(FeatureStore.class, (_, method, arguments) -> {
            assertThat(method.getName()).isEqualTo("prepareRows");
            List<EntityEvent> events = ((List<?>) arguments[1])
                    .stream().map(EntityEvent.class::cast).toList();
            return (Supplier<PendingWrite>) () -> interceptor.apply((Scope) arguments[0], events);
        });
    }

    private static PendingWrite createFailedWrite() {
        TrimfanException failure = new TrimfanException(TrimfanException.Code.UNAVAILABLE, "the store is down");
        return new PendingWrite(1, CompletableFuture.failedFuture(failure), CompletableFuture.failedFuture(failure));
    }

    private Catalog readCatalog() {
        if (isRegistryDown) {
            throw new TrimfanException(TrimfanException.Code.UNAVAILABLE, "the registry is down");
        }
        return catalog;
    }

    private void awaitLag(long recordCount) {
        await().atMost(TestBroker.TIMEOUT)
                .ignoreExceptions()
                .until(() -> meters.get("trimfan.consumer.lag.records")
                                .tag("partition", "0")
                                .gauge()
                                .value()
                        == recordCount);
    }

    private double countEvents(String name) {
        return meters.counter("trimfan.consumer." + name).count();
    }

    private static String getHeader(ConsumerRecord<String, String> record, String key) {
        return new String(record.headers().lastHeader(key).value(), UTF_8);
    }
}
