package io.trimfan.launcher;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.deployment.Names;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a local cluster consists of.
 *
 * @param pooled whether the pool assigns the leaves, so that {@code replicaCount} is only the mean
 * @param publisherCount null for the default of {@link #countPublishers}
 * @param zones which the nodes of each role take in rotation; empty for none
 * @param arguments further command-line arguments by role, which override the launcher's
 * @param detached whether the nodes may outlive this JVM; if not, the kernel kills them when it dies
 */
@JsonIgnoreProperties("java_options") // Stored layouts may have this key, always empty.
public record ClusterSpec(
        Path directory,
        int partitionCount,
        int replicaCount,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean pooled,
        int rootCount,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer publisherCount,
        StoreSpec featureStore,
        int cacheMegabytes,
        Security security,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> zones,

        Map<NodeRole, List<String>> arguments,
        boolean detached) {
    private static final int REGISTRY_MEMBER_COUNT = 3;
    private static final int MAX_NODE_COUNT = 2000;
    private static final int DEFAULT_PUBLISHER_COUNT = 2;
    private static final int MAX_PUBLISHER_COUNT = 16;
    private static final String ROW_REUSE_PREFIX = "--row-reuse=";

    /** How the links are protected. The launcher generates the tokens and a self-signed certificate. */
    public enum Security {
        NONE,
        TOKENS,
        /** Tokens and TLS. */
        TLS
    }

    public ClusterSpec {
        directory = directory.toAbsolutePath().normalize();
        checkCount("partition", partitionCount);
        checkCount("replica", replicaCount);
        checkCount("leaf", partitionCount * replicaCount);
        checkCount("root", rootCount);
        if (publisherCount != null && (publisherCount < 0 || publisherCount > MAX_PUBLISHER_COUNT)) {
            throw TrimfanException.invalidArgument(
                    "the publisher count is %d, expected 0 to %d", publisherCount, MAX_PUBLISHER_COUNT);
        }
        if (cacheMegabytes < 0) {
            throw TrimfanException.invalidArgument("the cache size is %d MB, expected at least 0", cacheMegabytes);
        }
        zones = List.copyOf(zones);
        zones.forEach(zone -> Names.checkName("zone", zone));
        if (Set.copyOf(zones).size() < zones.size()
                || (!zones.isEmpty() && zones.size() < StoreSpec.Replicated.VOTERS_PER_SHARD)) {
            throw TrimfanException.invalidArgument(
                    "the zones are %s, expected at least %d without repetition, so that none has a majority of a shard's voters",
                    zones, StoreSpec.Replicated.VOTERS_PER_SHARD);
        }
        arguments = Map.copyOf(arguments);
    }

    public static Builder builder(Path directory, int partitionCount) {
        return new Builder(directory, partitionCount);
    }

    public List<String> listPartitions() {
        return generateNames("p", 0, partitionCount);
    }

    /** Returns the leaves that are fixed to {@code partition}. */
    public List<String> listLeafIds(String partition) {
        return generateNames(partition + "-", 0, pooled ? 0 : replicaCount);
    }

    public List<String> listNodeIds(NodeRole role) {
        return switch (role) {
            case REGISTRY -> generateNames("registry-", 1, REGISTRY_MEMBER_COUNT);
            case FEATURE_STORE ->
                generateNames("store-", 1, featureStore instanceof StoreSpec.Replicated store ? store.countNodes() : 0);
            case PUBLISHER -> generateNames("publisher-", 1, countPublishers());
            case LEAF ->
                pooled
                        ? generateNames("leaf-", 0, partitionCount * replicaCount)
                        : listPartitions().stream()
                                .flatMap(partition -> listLeafIds(partition).stream())
                                .toList();
            case ROOT -> generateNames("r", 0, rootCount);
        };
    }

    /** A shard's voters and a partition's leaves are consecutive, so the rotation spreads them. */
    @Nullable
    String findZone(Node node) {
        return findZone(node.role(), node.id());
    }

    private @Nullable String findZone(NodeRole role, String nodeId) {
        return zones.isEmpty() ? null : zones.get(listNodeIds(role).indexOf(nodeId) % zones.size());
    }

    /** Returns the nodes of every role in {@code zone}. */
    public List<String> listZoneNodeIds(String zone) {
        return Stream.of(NodeRole.values())
                .flatMap(role -> listNodeIds(role).stream().filter(id -> zone.equals(findZone(role, id))))
                .toList();
    }

    /** By default, a cluster whose roots reuse rows has an active publisher and a standby. On loopback, {@code auto} means off. */
    public int countPublishers() {
        boolean reusesRows = findRowReuseArgument()
                .filter((ROW_REUSE_PREFIX + "on")::equalsIgnoreCase)
                .isPresent();
        return requireNonNullElse(publisherCount, reusesRows ? DEFAULT_PUBLISHER_COUNT : 0);
    }

    /** Returns the roots' last {@code --row-reuse} argument. */
    Optional<String> findRowReuseArgument() {
        return arguments.getOrDefault(NodeRole.ROOT, List.of()).reversed().stream()
                .filter(argument -> argument.startsWith(ROW_REUSE_PREFIX))
                .findFirst();
    }

    /** Returns the IDs of each store shard's voters. */
    public List<List<String>> listVoterIdsByShard() {
        int voterCount = featureStore instanceof StoreSpec.Replicated store ? store.countVoters() : 0;
        return Lists.partition(
                listNodeIds(NodeRole.FEATURE_STORE).subList(0, voterCount), StoreSpec.Replicated.VOTERS_PER_SHARD);
    }

    /** Returns a copy in which the given components are replaced. */
    ClusterSpec copyWith(Path directory, StoreSpec featureStore, boolean detached) {
        return new ClusterSpec(
                directory,
                partitionCount,
                replicaCount,
                pooled,
                rootCount,
                publisherCount,
                featureStore,
                cacheMegabytes,
                security,
                zones,
                arguments,
                detached);
    }

    private static List<String> generateNames(String prefix, int firstIndex, int count) {
        return IntStream.range(firstIndex, firstIndex + count)
                .mapToObj(index -> prefix + index)
                .toList();
    }

    static void checkCount(String name, int count) {
        if (count < 1 || count > MAX_NODE_COUNT) {
            throw TrimfanException.invalidArgument("the %s count is %d, expected 1 to %d", name, count, MAX_NODE_COUNT);
        }
    }

    /** Starts from two replicas, one root with a 256 MB cache, SQLite and no credentials. */
    public static final class Builder {
        private final Path directory;
        private final int partitionCount;
        private final Map<NodeRole, List<String>> arguments = new EnumMap<>(NodeRole.class);
        private int replicaCount = 2;
        private boolean pooled;
        private int rootCount = 1;
        private @Nullable Integer publisherCount;
        private StoreSpec featureStore = new StoreSpec.Sqlite();
        private int cacheMegabytes = 256;
        private Security security = Security.NONE;
        private List<String> zones = List.of();
        private boolean detached;

        private Builder(Path directory, int partitionCount) {
            this.directory = directory;
            this.partitionCount = partitionCount;
        }

        @CanIgnoreReturnValue
        public Builder replicaCount(int replicaCount) {
            this.replicaCount = replicaCount;
            return this;
        }

        @CanIgnoreReturnValue
        public Builder pooled(boolean pooled) {
            this.pooled = pooled;
            return this;
        }

        @CanIgnoreReturnValue
        public Builder rootCount(int rootCount) {
            this.rootCount = rootCount;
            return this;
        }

        @CanIgnoreReturnValue
        public Builder publisherCount(@Nullable Integer publisherCount) {
            this.publisherCount = publisherCount;
            return this;
        }

        @CanIgnoreReturnValue
        public Builder featureStore(StoreSpec featureStore) {
            this.featureStore = featureStore;
            return this;
        }

        @CanIgnoreReturnValue
        public Builder cacheMegabytes(int cacheMegabytes) {
            this.cacheMegabytes = cacheMegabytes;
            return this;
        }

        @CanIgnoreReturnValue
        public Builder security(Security security) {
            this.security = security;
            return this;
        }

        @CanIgnoreReturnValue
        public Builder zones(List<String> zones) {
            this.zones = zones;
            return this;
        }

        @CanIgnoreReturnValue
        public Builder detached(boolean detached) {
            this.detached = detached;
            return this;
        }

        @CanIgnoreReturnValue
        public Builder addArguments(NodeRole role, String... values) {
            arguments.computeIfAbsent(role, _ -> new ArrayList<>()).addAll(List.of(values));
            return this;
        }

        public ClusterSpec build() {
            return new ClusterSpec(
                    directory,
                    partitionCount,
                    replicaCount,
                    pooled,
                    rootCount,
                    publisherCount,
                    featureStore,
                    cacheMegabytes,
                    security,
                    zones,
                    arguments,
                    detached);
        }
    }
}
