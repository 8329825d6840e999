package io.trimfan.stream.relay;

import io.trimfan.stream.subscriber.PublisherDirectory;
import io.trimfan.stream.subscriber.TrackerConnection;
import io.trimfan.stream.wire.LoadReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reports a node's loads to the tracker, and keeps the sources that it answers. One thread uses it. */
public final class SourceSelector {
    /** Without progress or an answer for this long, a load uses the node's own publisher. */
    private static final int TIMEOUT_TICK_COUNT = 8;

    private final PublisherDirectory directory;
    private final String relayAddress;
    private final Runnable changeListener;
    private final TrackerConnection tracker;
    private final List<TrackedLoad> loads = new ArrayList<>();

    /** {@code changeListener} runs when {@link #selectAddress} may have another result. */
    public SourceSelector(PublisherDirectory directory, String relayAddress, Runnable changeListener) {
        this.directory = directory;
        this.relayAddress = relayAddress;
        this.changeListener = changeListener;
        tracker = new TrackerConnection(directory, this::sendReports, this::setSource);
    }

    public void addLoad(TrackedLoad load) {
        loads.add(load);
        sendReports();
    }

    public void removeLoad(TrackedLoad load) {
        loads.remove(load);
        updateConnection();
    }

    /** Returns the address that the table should subscribe to, or null if it should wait. */
    public @Nullable String selectAddress(TrackedLoad load, @Nullable String ownPublisher) {
        updateConnection();
        if (!load.isLoading()) {
            load.source = null;
            load.waitTickCount = 0;
            return ownPublisher;
        }
        if (load.waitTickCount >= TIMEOUT_TICK_COUNT) {
            load.source = ownPublisher;
        }
        return load.source;
    }

    /** A relay also closes its connections at each new epoch, so the first failure is retried at once. */
    public void handleFailure(TrackedLoad load) {
        load.failureCount++;
        if (load.failureCount == 1) {
            changeListener.run();
        } else if (load.failureCount == 2) {
            sendReports();
        }
    }

    public void handleTick() {
        tracker.handleTick();
        boolean hasPublisher = directory.selectSourceAddress() != null;
        for (TrackedLoad load : loads) {
            boolean isWaiting = hasPublisher && load.isLoading() && load.getLoadedFraction() == load.previousFraction;
            load.waitTickCount = isWaiting ? load.waitTickCount + 1 : 0;
            load.failureCount = isWaiting ? load.failureCount : 0;
            load.previousFraction = load.getLoadedFraction();
        }
        changeListener.run();
        sendReports();
    }

    private void updateConnection() {
        tracker.updateConnection(loads.stream().anyMatch(TrackedLoad::isLoading));
    }

    private void sendReports() {
        List<TrackedLoad> loading =
                loads.stream().filter(TrackedLoad::isLoading).toList();
        List<String> publishers = loading.isEmpty() ? List.of() : directory.listSourceAddresses();
        for (TrackedLoad load : loading) {
            // The first publisher to answer would otherwise get every table.
            boolean knowsPublishers = load.source != null
                    || !directory.hasUntriedAddress()
                    || load.waitTickCount >= TIMEOUT_TICK_COUNT / 2;
            if (knowsPublishers && !publishers.isEmpty()) {
                tracker.sendReport(new LoadReport(
                        load.tableId,
                        load.weight,
                        relayAddress,
                        Objects.requireNonNullElse(load.source, ""),
                        load.failureCount > 1,
                        load.getLoadedFraction(),
                        publishers));
            }
        }
    }

    private void setSource(String tableId, String address) {
        for (TrackedLoad load : loads) {
            if (load.tableId.equals(tableId) && load.isLoading()) {
                load.failureCount = address.equals(load.source) ? load.failureCount : 0;
                load.source = address;
                load.waitTickCount = 0;
            }
        }
        changeListener.run();
    }
}
