package io.trimfan.stream;

import static com.google.common.base.Preconditions.checkArgument;

import io.trimfan.core.catalog.Signature;
import io.trimfan.node.Credentials;
import io.trimfan.stream.subscriber.PublisherDirectory;
import io.trimfan.stream.subscriber.StreamConsumer;
import io.trimfan.stream.subscriber.Subscriber;
import io.trimfan.transport.Connector;
import io.trimfan.transport.Scheduler;
import io.trimfan.transport.TablePosition;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The subscriptions of a root or a leaf. Without any, it has no connection and no timer. */
public final class StreamClient implements RowStream {
    private final Scheduler scheduler;
    private final PublisherDirectory directory;
    private final Predicate<String> storeFilter;
    private final List<Subscriber> subscribers = new CopyOnWriteArrayList<>();
    private Scheduler.@Nullable ScheduledTask tick;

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

    @Override
    public void setPublishers(String clusterId, List<String> addresses) {
        directory.setClusterId(clusterId);
        directory.setAddresses(addresses);
        if (!subscribers.isEmpty()) {
            directory.openConnections();
        }
    }

    @Override
    public Subscription subscribeIndex(IndexListener listener) {
        IndexConsumer consumer = new IndexConsumer(listener);
        return new OpenSubscription(consumer, consumer::close);
    }

    @Override
    public RowSubscription subscribeRows(Signature features, RowListener listener) {
        return new OpenRowSubscription(new RowConsumer(features, listener));
    }

    private void selectPublisher() {
        String address = directory.selectAddress(_ -> true);
        subscribers.forEach(subscriber -> subscriber.setAddress(address));
    }

    private void handleTick() {
        tick = scheduler.schedule(PublisherDirectory.TICK_NANOS, this::handleTick);
        directory.handleTick();
        subscribers.forEach(Subscriber::handleTick);
    }

    private class OpenSubscription implements Subscription {
        final Subscriber subscriber;
        private final Runnable closeListener;

        OpenSubscription(StreamConsumer consumer, Runnable closeListener) {
            this.closeListener = closeListener;
            subscriber = new Subscriber(directory, consumer, storeFilter, scheduler::getNanoTime);
            subscribers.add(subscriber);
            if (tick == null) {
                tick = scheduler.schedule(PublisherDirectory.TICK_NANOS, StreamClient.this::handleTick);
                directory.openConnections();
            }
            selectPublisher();
        }

        @Override
        public boolean isConnected() {
            return !directory.listStatuses().isEmpty();
        }

        @Override
        public void close() {
            closeListener.run();
            subscriber.setAddress(null);
            subscribers.remove(subscriber);
            if (subscribers.isEmpty() && tick != null) {
                tick.cancel();
                tick = null;
                directory.closeConnections();
            }
        }
    }

    private final class OpenRowSubscription extends OpenSubscription implements RowSubscription {
        private final RowConsumer consumer;

        OpenRowSubscription(RowConsumer consumer) {
            super(consumer, consumer::close);
            this.consumer = consumer;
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
