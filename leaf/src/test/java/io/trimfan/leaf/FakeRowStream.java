package io.trimfan.leaf;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.feature.Feature;
import io.trimfan.resident.warmup.SampleRow;
import io.trimfan.stream.IndexListener;
import io.trimfan.stream.ResidentSetChannel;
import io.trimfan.stream.RowListener;
import io.trimfan.stream.RowStream;
import io.trimfan.stream.wire.LeafCapacity;
import io.trimfan.stream.wire.RequestSample;
import io.trimfan.stream.wire.ResidentSetStatus;
import io.trimfan.transport.StreamPosition;
import io.trimfan.transport.TablePosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A publisher that sends rows only when a test says so. */
final class FakeRowStream implements RowStream, ResidentSetChannel {
    boolean connected = true;
    ResidentSetStatus residentSet;
    LeafCapacity reportedCapacity;
    private final List<FakeSubscription> subscriptions = new ArrayList<>();

    /** Returns the names of each open subscription's features, joined, in the order of subscription. */
    List<String> listStreamedFeatures() {
        return subscriptions.stream()
                .map(subscription -> String.join(
                        "",
                        subscription.features.getFeatures().stream()
                                .map(Feature::name)
                                .toList()))
                .toList();
    }

    /** Sends each subscription a batch that has one row, of a table of {@code ordinalCount}. */
    void sendBatch(int ordinalCount) {
        for (FakeSubscription subscription : subscriptions) {
            SampleRow row =
                    new SampleRow(0, 7, 1, new RandomValues(1, 0).generateValues(subscription.features.getFeatures()));
            subscription.listener.onOrdinalCount(ordinalCount);
            subscription.listener.onRows(SampleRow.buildBlock(subscription.features, List.of(row)));
            subscription.listener.onBatchEnd();
        }
    }

    @Override
    public void setPublishers(String clusterId, List<String> addresses) {}

    @Override
    public ResidentSetChannel openResidentSetChannel() {
        return this;
    }

    @Override
    public ResidentSetStatus findStatus() {
        return residentSet;
    }

    @Override
    public void sendCapacity(LeafCapacity capacity) {
        reportedCapacity = capacity;
    }

    @Override
    public void sendSample(RequestSample sample) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Subscription subscribeIndex(IndexListener listener) {
        throw new UnsupportedOperationException();
    }

    @Override
    public RowSubscription subscribeRows(Signature features, RowListener listener) {
        subscriptions.add(new FakeSubscription(features, listener));
        return subscriptions.getLast();
    }

    private final class FakeSubscription implements RowSubscription {
        final RowListener listener;
        Signature features;

        FakeSubscription(Signature features, RowListener listener) {
            this.features = features;
            this.listener = listener;
        }

        @Override
        public boolean isConnected() {
            return connected;
        }

        @Override
        public void close() {
            subscriptions.remove(this);
        }

        @Override
        public void truncateOrdinals(int ordinalCount) {}

        @Override
        public void narrowFeatures(Signature remaining) {
            features = remaining;
        }

        @Override
        public void setByteAllowance(long byteCount) {}

        @Override
        public boolean isAllowanceSpent() {
            return false;
        }

        @Override
        public TablePosition getPosition() {
            return new TablePosition(new StreamPosition(Map.of(1L, 1)), 0, 1);
        }
    }
}
