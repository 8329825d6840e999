package io.trimfan.root.status;

import io.trimfan.stream.wire.PublisherStatus;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a root's {@link StatusMonitor} has observed of the other nodes.
 *
 * @param leaves by ID, for every registered leaf
 * @param shards in the order of their numbers
 * @param index null if this root reuses no rows
 */
public record ClusterReport(
        Map<String, Leaf> leaves,
        List<Departure> departures,
        List<Shard> shards,
        @Nullable Index index,
        RegistryReport registry) {
    public static final ClusterReport EMPTY =
            new ClusterReport(Map.of(), List.of(), List.of(), null, RegistryReport.EMPTY);

    /**
     * A registered leaf.
     *
     * @param failing whether a connection to it has failed, and none has opened since. A spare is disconnected without that.
     * @param delayMs that of {@link LeafDelays}, or null if the root has too few answers from the leaf
     */
    public record Leaf(
            String partition,
            @Nullable String zone,
            boolean failing,
            @Nullable Double delayMs,
            Rows rows) {}

    /** Whether a leaf's tables have the rows of this root's index. */
    public enum Rows {
        CURRENT,
        LAGGING,
        /** They lag because the leaf has paused its stream. */
        PAUSED
    }

    /** A leaf that has left the registry, and that no other has replaced. */
    public record Departure(String leafId, String partition, Instant time) {}

    /** A shard of the feature store. */
    public enum Shard {
        CURRENT,
        /** Answers reads, but its change feed does not prove that the cached rows are current. */
        UNPROVEN,
        UNREACHABLE
    }

    /**
     * The root's index of resident rows, and its sources.
     *
     * @param ageSeconds of the oldest shard's proof
     */
    public record Index(int rowCount, double ageSeconds, List<Publisher> publishers) {}

    public record Publisher(String address, PublisherState state) {
        public static List<Publisher> listPublishers(Map<String, Optional<PublisherStatus>> statusByAddress) {
            return new TreeMap<>(statusByAddress)
                    .entrySet().stream()
                            .map(entry -> new Publisher(
                                    entry.getKey(),
                                    entry.getValue().map(Publisher::toState).orElse(PublisherState.UNREACHABLE)))
                            .toList();
        }

        private static PublisherState toState(PublisherStatus status) {
            if (!status.ready()) {
                return PublisherState.LOADING;
            }
            if (status.lagging()) {
                return PublisherState.LAGGING;
            }
            return status.active() ? PublisherState.ACTIVE : PublisherState.STANDBY;
        }
    }

    public enum PublisherState {
        ACTIVE,
        STANDBY,
        /** Has no whole table yet. */
        LOADING,
        LAGGING,
        UNREACHABLE
    }

    ClusterReport withRegistry(RegistryReport newRegistry) {
        return new ClusterReport(leaves, departures, shards, index, newRegistry);
    }
}
