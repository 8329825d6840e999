package io.trimfan.stream;

import static com.google.common.base.Preconditions.checkArgument;

import io.trimfan.core.catalog.Signature;
import io.trimfan.node.Credentials;
import io.trimfan.stream.relay.RelayServer;
import io.trimfan.stream.relay.SourceSelector;
import io.trimfan.stream.subscriber.PublisherDirectory;
import io.trimfan.stream.subscriber.StreamConsumer;
import io.trimfan.stream.subscriber.Subscriber;
import io.trimfan.stream.wire.PublisherStatus;
import io.trimfan.transport.Connector;
import io.trimfan.transport.Scheduler;
import io.trimfan.transport.TablePosition;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The subscriptions of a root or a leaf. Without any, or a channel, it has no connection and no timer. */
public final class StreamClient implements RowStream {
    private record Relay(RelayServer server, String address, SourceSelector sources) {}

    private final Scheduler scheduler;
    private final PublisherDirectory directory;
    private final Predicate<String> storeFilter;
    private final List<OpenSubscription> subscriptions = new CopyOnWriteArrayList<>();
    private Scheduler.@Nullable ScheduledTask tick;
    private @Nullable Relay relay;
    private boolean hasChannel;

    /** For a node without a feature store, which cannot check whose proofs it gets. */
    public StreamClient(Scheduler scheduler, Connector connector, Credentials credentials, String nodeId) {
        this(scheduler, connector, credentials, nodeId, _ -> true);
    }

    /** {@code storeFilter} accepts the IDs of the feature stores whose proofs hold for this node's. */
    public StreamClient(
            Scheduler scheduler,
            Connector connector,
            Credentials credentials,
            String nodeId,
            Predicate<String> storeFilter) {
        this.storeFilter = storeFilter;
        this.scheduler = scheduler;
        directory = new PublisherDirectory(connector, credentials, nodeId, false, this::selectPublisher);
    }

    /**
     * Lets the tables of later {@link RelayListener}s get their rows from other leaves, and serves them through {@code server}, which listens at
     * {@code address}.
     */
    public void enableRelay(RelayServer server, String address) {
        server.setClusterId(directory.getClusterId());
        relay = new Relay(server, address, new SourceSelector(directory, address, this::selectPublisher));
    }

    @Override
    public void setPublishers(String clusterId, List<String> addresses) {
        directory.setClusterId(clusterId);
        directory.setAddresses(addresses);
        if (relay != null) {
            relay.server.setClusterId(clusterId);
        }
        if (tick != null) {
            directory.openConnections();
        }
    }

    @Override
    public ResidentSetChannel openResidentSetChannel() {
        hasChannel = true;
        startTicking();
        return new DirectoryChannel(directory);
    }

    @Override
    public Subscription subscribeIndex(IndexListener listener) {
        IndexConsumer consumer = new IndexConsumer(listener);
        directory.setKeyExporter(consumer::exportKeys);
        return new OpenSubscription(consumer, consumer::close, null);
    }

    @Override
    public RowSubscription subscribeRows(Signature features, RowListener listener) {
        RowConsumer consumer = new RowConsumer(features, listener);
        if (relay == null || !(listener instanceof RelayListener table)) {
            return new OpenRowSubscription(consumer, null);
        }
        RelayServer server = relay.server;
        RelayedLoad load = new RelayedLoad(consumer, table, relay.address, () -> {
            selectPublisher();
            server.sendBlocks();
        });
        consumer.setRelayParticipant(load);
        server.addTable(load);
        SourceSelector sources = relay.sources;
        sources.addLoad(load);
        OpenRowSubscription subscription = new OpenRowSubscription(consumer, load);
        consumer.setProgressListener(progress -> {
            load.getBatchSource().recordProgress(progress.caughtUp());
            server.sendBlocks();
            if (subscription.isLoading && !load.isLoading()) {
                scheduler.execute(this::selectPublisher);
            }
        });
        subscription.subscriber.setFailureListener(() -> {
            if (load.isLoading()) {
                sources.handleFailure(load);
            } else if (!load.followsPublisher()) {
                load.getBatchSource().handleFailure();
                selectPublisher();
            }
        });
        return subscription;
    }

    /** See {@link PublisherDirectory#copyStatusByAddress}. */
    public Map<String, Optional<PublisherStatus>> copyPublisherStatuses() {
        return directory.copyStatusByAddress();
    }

    private void selectPublisher() {
        String address = directory.selectSourceAddress();
        if (relay != null) {
            relay.server.followPublishers(directory.listStatuses());
        }
        subscriptions.forEach(subscription -> subscription.setPublisher(address));
    }

    private void startTicking() {
        if (tick == null) {
            tick = scheduler.schedule(PublisherDirectory.TICK_NANOS, this::handleTick);
            directory.openConnections();
        }
    }

    private void handleTick() {
        tick = scheduler.schedule(PublisherDirectory.TICK_NANOS, this::handleTick);
        directory.handleTick();
        subscriptions.forEach(OpenSubscription::handleTick);
        if (relay != null) {
            relay.sources.handleTick();
        }
    }

    private class OpenSubscription implements Subscription {
        final Subscriber subscriber;
        private final Runnable closeListener;
        private final @Nullable RelayedLoad load;
        /** Whether the tracker selects the address. */
        boolean isLoading;

        OpenSubscription(StreamConsumer consumer, Runnable closeListener, @Nullable RelayedLoad load) {
            this.load = load;
            this.closeListener = closeListener;
            subscriber = new Subscriber(directory, consumer, storeFilter, scheduler::getNanoTime);
            subscriptions.add(this);
            startTicking();
            selectPublisher();
        }

        final void setPublisher(@Nullable String address) {
            isLoading = load != null && load.isLoading();
            if (load == null || relay == null) {
                subscriber.setAddress(address);
                return;
            }
            String source = relay.sources.selectAddress(load, address);
            String batchRelay = load.selectBatchRelay();
            subscriber.setAddress(batchRelay == null ? source : batchRelay);
        }

        /** The tick of the {@link SourceSelector} then selects the address. */
        final void handleTick() {
            subscriber.handleTick();
            if (load != null) {
                load.handleTick();
            }
        }

        @Override
        public boolean isConnected() {
            return !directory.listStatuses().isEmpty();
        }

        @Override
        public void close() {
            closeListener.run();
            subscriber.setAddress(null);
            subscriptions.remove(this);
            if (load != null && relay != null) {
                relay.server.removeTable(load);
                relay.sources.removeLoad(load);
            }
            if (subscriptions.isEmpty() && !hasChannel && tick != null) {
                tick.cancel();
                tick = null;
                directory.closeConnections();
            }
        }
    }

    private final class OpenRowSubscription extends OpenSubscription implements RowSubscription {
        private final RowConsumer consumer;

        OpenRowSubscription(RowConsumer consumer, @Nullable RelayedLoad load) {
            super(consumer, consumer::close, load);
            this.consumer = consumer;
        }

        @Override
        public void truncateOrdinals(int ordinalCount) {
            consumer.truncateOrdinals(ordinalCount);
            subscriber.reconnect();
            selectPublisher();
        }

        @Override
        public void narrowFeatures(Signature features) {
            checkArgument(
                    consumer.getFeatures().containsAll(features),
                    "features=%s are not among the subscribed %s",
                    features,
                    consumer.getFeatures());
            if (!features.equals(consumer.getFeatures())) {
                consumer.setFeatures(features);
                subscriber.reconnect();
                selectPublisher();
            }
        }

        @Override
        public void setByteAllowance(long byteCount) {
            if (consumer.setByteAllowance(byteCount)) {
                subscriber.sendByteLimit(consumer.getByteLimit());
            }
        }

        @Override
        public boolean isAllowanceSpent() {
            return consumer.getByteAllowance() == 0;
        }

        @Override
        public TablePosition getPosition() {
            return consumer.getPosition();
        }
    }
}
