package io.trimfan.stream.subscriber;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.trimfan.node.Credentials;
import io.trimfan.stream.wire.FrameKind;
import io.trimfan.stream.wire.Handshake;
import io.trimfan.stream.wire.PublisherStatus;
import io.trimfan.stream.wire.ResidentSetStatus;
import io.trimfan.stream.wire.WireWriter;
import io.trimfan.transport.Connector;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a connection to every publisher, to know which of them are reachable and what they have. One thread uses it. */
public final class PublisherDirectory {
    /** The interval of {@link #handleTick}, and of batches. */
    public static final long TICK_NANOS = 250_000_000;

    private static final Logger logger = LoggerFactory.getLogger(PublisherDirectory.class);
    private static final int PING_TICK_COUNT = 3;

    /** An address that is no longer listed is tried for this long, in case the registry is wrong. */
    private static final int RETENTION_TICK_COUNT = 240;

    private final Connector connector;
    private final Handshake handshake;
    private final String nodeId;
    private final boolean isPublisher;
    private final Runnable changeListener;
    private final Map<String, Entry> entryByAddress = new LinkedHashMap<>();
    private String clusterId = "";
    private List<String> listedAddresses = List.of();

    /** {@code changeListener} runs after a publisher's status has changed or was lost. */
    public PublisherDirectory(
            Connector connector, Credentials credentials, String nodeId, boolean isPublisher, Runnable changeListener) {
        this.connector = connector;
        handshake = new Handshake(credentials);
        this.nodeId = nodeId;
        this.isPublisher = isPublisher;
        this.changeListener = changeListener;
    }

    public void setAddresses(List<String> addresses) {
        listedAddresses = List.copyOf(addresses);
        addresses.forEach(address -> entryByAddress.computeIfAbsent(address, Entry::new));
    }

    public void setClusterId(String newClusterId) {
        clusterId = newClusterId;
    }

    /** Returns the ID that was set, or else that of the first publisher that knew one, or else an empty string. */
    public String getClusterId() {
        return clusterId;
    }

    /** Returns the statuses of the reachable publishers. */
    public List<PublisherStatus> listStatuses() {
        return entryByAddress.values().stream()
                .map(entry -> entry.status)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns what the active publisher of the highest epoch says, or null if none is reachable. */
    public @Nullable ResidentSetStatus findResidentSet() {
        return entryByAddress.values().stream()
                .filter(entry -> entry.status != null && entry.status.active())
                .max(Comparator.comparing(
                        entry -> Objects.requireNonNull(entry.status).history().selectLatest()))
                .map(entry -> Objects.requireNonNull(entry.connection).getResidentSet())
                .orElse(null);
    }

    /** Sends a frame to each reachable publisher whose connection has no backlog. */
    public void broadcastFrame(FrameKind kind, Consumer<WireWriter> encoder) {
        WireWriter frame = new WireWriter();
        for (Entry entry : entryByAddress.values()) {
            if (entry.status != null && entry.connection != null && entry.connection.isWritable()) {
                encoder.accept(frame);
                entry.connection.sendFrame(kind, frame);
            }
        }
    }

    /** Whether some address has neither answered nor failed yet. */
    public boolean hasUntriedAddress() {
        return entryByAddress.values().stream().anyMatch(entry -> entry.status == null && entry.lastFailure == null);
    }

    /** Returns a ready publisher of the highest epoch, if possible one without lag. Rendezvous hashing spreads the nodes over them. */
    public @Nullable String selectAddress(Predicate<PublisherStatus> filter) {
        return entryByAddress.values().stream()
                .filter(entry -> entry.status != null && entry.status.ready() && filter.test(entry.status))
                .max(Comparator.comparing((Entry entry) ->
                                Objects.requireNonNull(entry.status).history().selectLatest())
                        .thenComparing(
                                entry -> !Objects.requireNonNull(entry.status).lagging())
                        .thenComparingLong(entry -> entry.weight))
                .map(entry -> entry.address)
                .orElse(null);
    }

    public void handleTick() {
        entryByAddress.values().removeIf(Entry::isObsolete);
        entryByAddress.values().forEach(Entry::handleTick);
    }

    /** Connects to the addresses that have no connection. */
    public void openConnections() {
        entryByAddress.values().forEach(Entry::openConnection);
    }

    /** The next {@link #handleTick} connects again. */
    public void closeConnections() {
        entryByAddress.values().forEach(Entry::closeConnection);
    }

    PublisherConnection connect(String address, int pingTickCount, PublisherConnection.Listener listener) {
        PublisherConnection connection = new PublisherConnection(
                handshake, handshake.createHello(nodeId, clusterId, isPublisher), pingTickCount, listener);
        connector.connect(address, connection);
        return connection;
    }

    private final class Entry implements PublisherConnection.Listener {
        private final String address;
        private final long weight;
        private @Nullable PublisherConnection connection;
        private @Nullable PublisherStatus status;
        private @Nullable String lastFailure;
        private int unreachableTickCount;

        Entry(String address) {
            this.address = address;
            weight = Hashing.murmur3_128()
                    .hashString(nodeId + ' ' + address, UTF_8)
                    .asLong();
        }

        boolean isObsolete() {
            return connection == null
                    && unreachableTickCount > RETENTION_TICK_COUNT
                    && !listedAddresses.contains(address);
        }

        void handleTick() {
            unreachableTickCount = status == null ? unreachableTickCount + 1 : 0;
            if (connection == null) {
                openConnection();
            } else {
                connection.handleTick();
            }
        }

        void openConnection() {
            if (connection == null) {
                connection = connect(address, PING_TICK_COUNT, this);
            }
        }

        void closeConnection() {
            if (connection != null) {
                connection.close();
            }
            connection = null;
            status = null;
        }

        @Override
        public void onStatus(PublisherStatus newStatus) {
            if (clusterId.isEmpty() && connection != null) {
                clusterId = connection.getClusterId();
            }
            status = newStatus;
            lastFailure = null;
            changeListener.run();
        }

        @Override
        public void onFailure(String reason) {
            if (!reason.equals(lastFailure)) {
                logger.info("Publisher {} is unavailable: {}", address, reason);
            }
            lastFailure = reason;
            closeConnection();
            changeListener.run();
        }
    }
}
