package io.trimfan.kafka;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.trimfan.cli.option.ClusterOption;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.node.AdminServer;
import io.trimfan.node.Metrics;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.CatalogAdmin;
import io.trimfan.store.FeatureStore;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code trimfan features consume}. On SIGTERM it finishes its batch, and leaves the group. */
@Command(
        name = "consume",
        description =
                "Apply the JSON writes, updates and deletions in Kafka topics to the cluster's store, until stopped.")
final class ConsumeCommand implements Callable<Integer> {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(25);

    @Mixin
    private ClusterOption cluster;

    @Option(
            names = "--bootstrap-servers",
            required = true,
            paramLabel = "ADDRESSES",
            description = "Kafka's brokers: HOST:PORT,...")
    private String bootstrapServers;

    @Option(names = "--topics", required = true, split = ",", paramLabel = "TOPIC", description = "The topics to read.")
    private List<String> topics;

    @Option(
            names = "--group",
            required = true,
            paramLabel = "ID",
            description = "The consumer group, whose processes share the topics' partitions.")
    private String groupId;

    @Option(
            names = "--dead-letter-topic",
            required = true,
            paramLabel = "TOPIC",
            description = "Receives each record that cannot be applied, with the reason.")
    private String deadLetterTopic;

    @Option(
            names = "--kafka-config",
            paramLabel = "FILE",
            description = "Properties of Kafka's consumer and producer, such as those of TLS and SASL.")
    private @Nullable Path kafkaConfigFile;

    @Option(
            names = "--admin-address",
            paramLabel = "HOST:PORT",
            description = "Serves /metrics and /health/ready. Default: none.")
    private @Nullable HostAndPort adminAddress;

    @Override
    public Integer call() throws IOException {
        if (adminAddress != null && !adminAddress.hasPort()) {
            throw TrimfanException.invalidArgument("--admin-address is '%s', expected HOST:PORT", adminAddress);
        }
        KafkaOptions options = new KafkaOptions(readKafkaProperties(), groupId, topics, deadLetterTopic);
        CountDownLatch closeSignal = new CountDownLatch(1);
        String storeUri = cluster.readStoreUri();
        PrometheusMeterRegistry meters = Metrics.createRegistry();
        try (RegistryClient registry = cluster.connectRegistry();
                FeatureStore store =
                        FeatureStore.open(storeUri, cluster.loadCredentials(), null, registry::watchStoreIdentity);
                CatalogCache catalogs = new CatalogCache(new CatalogAdmin(registry)::getCatalog);
                Closer closer = Closer.create();
                FeatureConsumer consumer =
                        new FeatureConsumer(options, new RecordWriter(store, catalogs, meters), meters)) {
            cluster.prepareWrites(storeUri, store, /* allowsUnchecked= */ false, closer);
            if (adminAddress != null) {
                var _ = closer.register(AdminServer.start(
                        adminAddress.getHost(), adminAddress.getPort(), meters, consumer::isReady)::close);
            }
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                consumer.requestStop();
                var _ = Uninterruptibles.awaitUninterruptibly(closeSignal, STOP_TIMEOUT);
            }));
            consumer.consumeUntilStopped();
            return 0;
        } catch (KafkaException e) {
            throw new TrimfanException(
                    Code.UNAVAILABLE, e, "Kafka at %s: %s", bootstrapServers, FeatureConsumer.describeFailure(e));
        } finally {
            closeSignal.countDown();
        }
    }

    private Properties readKafkaProperties() throws IOException {
        Properties properties = new Properties();
        if (kafkaConfigFile != null) {
            try (Reader reader = Files.newBufferedReader(kafkaConfigFile)) {
                properties.load(reader);
            }
        }
        properties.setProperty(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, bootstrapServers);
        return properties;
    }
}
