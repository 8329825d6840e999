package io.trimfan.stream.subscriber;

import static com.google.common.collect.ImmutableMap.toImmutableMap;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import io.trimfan.node.Credentials;
import io.trimfan.stream.wire.BlockHeader;
import io.trimfan.stream.wire.EpochHistory;
import io.trimfan.stream.wire.FrameKind;
import io.trimfan.stream.wire.Handshake;
import io.trimfan.stream.wire.IndexKeys;
import io.trimfan.stream.wire.PublisherStatus;
import io.trimfan.stream.wire.ResidentSetStatus;
import io.trimfan.stream.wire.WireReader;
import io.trimfan.stream.wire.WireWriter;
import io.trimfan.transport.Connector;
import io.trimfan.transport.ProtocolException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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

    /**
     * With this many standbys, the active publisher serves only them. Every batch crosses its link, so subscribers that came from
     * lagging standbys would keep those lagging. See journal/heavy-updates.md.
     */
    private static final int MIN_EXCLUSIVE_STANDBY_COUNT = 3;

    private static final int MAX_COMMON_LAG_TICK_COUNT = 20;

    /** After a takeover, only the active publisher has the new epoch at first. Subscribers wait this long for the standbys. */
    private static final int MAX_STANDBY_WAIT_TICK_COUNT = 40;

    /** A root's index, as the source of a publisher's ordinals. */
    public interface KeyExporter {
        /** Returns null if there is no index. */
        @Nullable
        IndexKeys exportKeys(int fromOrdinal, int toOrdinal);
    }

    private final Connector connector;
    private final Handshake handshake;
    private final String nodeId;
    private final boolean isPublisher;
    private final Runnable changeListener;
    private final Map<String, Entry> entryByAddress = new LinkedHashMap<>();
    private KeyExporter keyExporter = (_, _) -> null;
    private String clusterId = "";
    private int standbyWaitTickCount;
    private List<String> listedAddresses = List.of();

    /** {@code changeListener} runs after a publisher's status has changed or was lost, and when time has changed the sources. */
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

    public void setKeyExporter(KeyExporter exporter) {
        keyExporter = exporter;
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

    /** Returns the statuses of the reachable publishers, in the order in which their addresses were learned. */
    public Map<String, PublisherStatus> copyReachableStatuses() {
        return entryByAddress.values().stream()
                .filter(entry -> entry.status != null)
                .collect(toImmutableMap(entry -> entry.address, Entry::getStatus));
    }

    /** Returns each known address with its status, which is empty while the publisher is unreachable. */
    public Map<String, Optional<PublisherStatus>> copyStatusByAddress() {
        return Map.copyOf(Maps.transformValues(entryByAddress, entry -> Optional.ofNullable(entry.status)));
    }

    /** Returns what the active publisher of the highest epoch says, or null if none is reachable. */
    public @Nullable ResidentSetStatus findResidentSet() {
        return entryByAddress.values().stream()
                .filter(entry -> entry.status != null && entry.status.active())
                .max(Comparator.comparing(Entry::getEpoch))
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

    /** Returns the ready active publisher of the highest epoch, other than {@code excludedInstanceId}. */
    public @Nullable String selectActiveAddress(@Nullable Long excludedInstanceId) {
        return selectByHash(listCurrentEntries(
                status -> status.active() && !Objects.equals(excludedInstanceId, status.instanceId())));
    }

    /** Returns this node's among {@link #listSourceAddresses}. Rendezvous hashing spreads the nodes over them. */
    public @Nullable String selectSourceAddress() {
        return selectByHash(listSources());
    }

    /** Returns the publishers that should serve subscribers. */
    public List<String> listSourceAddresses() {
        return listSources().stream().map(entry -> entry.address).toList();
    }

    private List<Entry> listSources() {
        List<Entry> entries = listCurrentEntries(_ -> true);
        List<Entry> standbys = listCurrentStandbys();
        if (standbys.size() < MIN_EXCLUSIVE_STANDBY_COUNT && !isWaitingForStandbys()) {
            return preferEntries(entries, entry -> !entry.getStatus().lagging());
        }
        // If most standbys lag, the active publisher is the likely cause, and the others are about to lag too.
        boolean isLagCommon = 2
                        * standbys.stream()
                                .filter(entry -> entry.getStatus().lagging())
                                .count()
                > standbys.size();
        return preferEntries(
                standbys,
                entry -> !entry.getStatus().lagging()
                        || (isLagCommon && entry.lagTickCount < MAX_COMMON_LAG_TICK_COUNT));
    }

    private boolean isWaitingForStandbys() {
        return standbyWaitTickCount > 0
                && listStatuses().stream().filter(status -> !status.active()).count() >= MIN_EXCLUSIVE_STANDBY_COUNT;
    }

    private List<Entry> listCurrentStandbys() {
        return listCurrentEntries(_ -> true).stream()
                .filter(entry -> !entry.getStatus().active())
                .toList();
    }

    /** Returns the ready publishers that pass {@code filter}, and have the highest epoch among those. */
    private List<Entry> listCurrentEntries(Predicate<PublisherStatus> filter) {
        List<Entry> ready = entryByAddress.values().stream()
                .filter(entry -> entry.status != null && entry.status.ready() && filter.test(entry.status))
                .toList();
        return ready.stream()
                .filter(entry ->
                        ready.stream().allMatch(other -> entry.getEpoch().compareTo(other.getEpoch()) >= 0))
                .toList();
    }

    private static List<Entry> preferEntries(List<Entry> entries, Predicate<Entry> filter) {
        List<Entry> preferred = entries.stream().filter(filter).toList();
        return preferred.isEmpty() ? entries : preferred;
    }

    private static @Nullable String selectByHash(List<Entry> entries) {
        return entries.stream()
                .max(Comparator.comparingLong(entry -> entry.weight))
                .map(entry -> entry.address)
                .orElse(null);
    }

    public void handleTick() {
        entryByAddress.values().removeIf(Entry::isObsolete);
        entryByAddress.values().forEach(Entry::handleTick);
        boolean wasWaiting = standbyWaitTickCount > 0;
        standbyWaitTickCount = listCurrentStandbys().size() >= MIN_EXCLUSIVE_STANDBY_COUNT
                ? MAX_STANDBY_WAIT_TICK_COUNT
                : Math.max(0, standbyWaitTickCount - 1);
        if ((wasWaiting && standbyWaitTickCount == 0)
                || entryByAddress.values().stream()
                        .anyMatch(entry -> entry.lagTickCount == MAX_COMMON_LAG_TICK_COUNT)) {
            changeListener.run();
        }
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
        private int lagTickCount;

        Entry(String address) {
            this.address = address;
            weight = Hashing.murmur3_128()
                    .hashString(nodeId + ' ' + address, UTF_8)
                    .asLong();
        }

        PublisherStatus getStatus() {
            return Objects.requireNonNull(status);
        }

        EpochHistory.Epoch getEpoch() {
            return getStatus().history().selectLatest();
        }

        boolean isObsolete() {
            return connection == null
                    && unreachableTickCount > RETENTION_TICK_COUNT
                    && !listedAddresses.contains(address);
        }

        void handleTick() {
            unreachableTickCount = status == null ? unreachableTickCount + 1 : 0;
            lagTickCount = status != null && status.lagging() ? lagTickCount + 1 : 0;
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
            if (!newStatus.ready()) {
                sendKeys(0, 0);
            }
            changeListener.run();
        }

        @Override
        public void onFrame(FrameKind kind, WireReader reader, int frameLength) {
            if (kind != FrameKind.KEY_REQUEST) {
                throw new ProtocolException("unexpected stream frame %s without a subscription", kind);
            }
            int fromOrdinal = reader.readIndex(BlockHeader.MAX_ORDINAL_COUNT);
            sendKeys(fromOrdinal, fromOrdinal + IndexKeys.REQUEST_ORDINAL_COUNT);
        }

        private void sendKeys(int fromOrdinal, int toOrdinal) {
            IndexKeys keys = keyExporter.exportKeys(fromOrdinal, toOrdinal);
            if (keys != null && connection != null) {
                WireWriter frame = new WireWriter();
                keys.writeTo(frame);
                connection.sendFrame(FrameKind.INDEX_KEYS, frame);
            }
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
