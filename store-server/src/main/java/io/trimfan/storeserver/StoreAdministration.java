package io.trimfan.storeserver;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.net.HostAndPort;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.node.Credentials;
import io.trimfan.store.member.NodeIdentity;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.store.member.NodeStatus.RaftRole;
import io.trimfan.store.member.StoreMember;
import io.trimfan.store.replicated.ReplicatedUri;
import io.trimfan.store.replicated.StoreStatusClient;
import io.trimfan.storeserver.peer.PeerClient;
import io.trimfan.storeserver.peer.PeerMethod;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an operator asks of a running store. Its methods block. */
public final class StoreAdministration {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);

    /** A member, with its status or else the reason why it has none. */
    public record NodeReport(
            StoreMember member,
            @Nullable NodeStatus status,
            @Nullable String error) {}

    /**
     * The health of one shard.
     *
     * @param redundant whether the shard has several voters, and all of them vote and follow the log
     * @param zoneRisk why the loss of one zone may stop the shard, judging by the voters that respond, or null
     */
    public record ShardReport(
            int shard,
            boolean readable,
            boolean writable,
            boolean redundant,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String zoneRisk,

            List<NodeReport> nodes) {
        NodeReport getNode(int nodeId) {
            return nodes.stream()
                    .filter(node -> node.member.id() == nodeId)
                    .findAny()
                    .orElseThrow();
        }
    }

    /** The health of a store. {@code storeId} is null until the store is created. */
    public record StoreReport(@Nullable UUID storeId, List<ShardReport> shards) {}

    private final ReplicatedUri uri;
    private final Credentials credentials;

    public StoreAdministration(ReplicatedUri uri, Credentials credentials) {
        this.uri = uri;
        this.credentials = credentials;
    }

    /** Asks every member of the store that the URI names, or else that most of its addresses belong to. */
    public StoreReport fetchReport() {
        Survey survey = new Survey();
        List<NodeStatus> seedStatuses = survey.fetchStatuses(uri.addresses().stream());
        if (seedStatuses.isEmpty()) {
            throw new TrimfanException(
                    Code.UNAVAILABLE,
                    "no node of the store responds: %s",
                    survey.describeFailure(uri.addresses().getFirst()));
        }
        List<UUID> storeIds = seedStatuses.stream()
                .map(NodeStatus::storeId)
                .filter(Objects::nonNull)
                .toList();
        if (uri.storeId() != null && !storeIds.contains(uri.storeId())) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "the nodes belong to the stores %s, expected %s",
                    storeIds,
                    uri.storeId());
        }
        UUID storeId = uri.storeId() != null
                ? uri.storeId()
                : storeIds.stream()
                        .max(Comparator.comparingInt(id -> Collections.frequency(storeIds, id)))
                        .orElse(null);
        Predicate<NodeStatus> isInStore = status -> Objects.equals(status.storeId(), storeId);
        List<NodeStatus> statuses = survey
                .fetchStatuses(seedStatuses.stream()
                        .filter(isInStore)
                        .flatMap(status -> status.members().stream())
                        .map(StoreAdministration::getAddress))
                .stream()
                .filter(isInStore)
                .toList();
        return new StoreReport(
                storeId,
                IntStream.range(0, statuses.getFirst().shardCount())
                        .mapToObj(shard -> {
                            NodeStatus newest = Collections.max(
                                    statuses,
                                    Comparator.comparing((NodeStatus status) -> status.shard() == shard)
                                            .thenComparingLong(NodeStatus::appliedIndex));
                            return summarizeShard(
                                    shard,
                                    newest.members().stream()
                                            .filter(member -> member.shard() == shard)
                                            .map(member -> survey.reportNode(member, storeId))
                                            .toList());
                        })
                        .toList());
    }

    private static ShardReport summarizeShard(int shard, List<NodeReport> nodes) {
        List<NodeStatus> statuses =
                nodes.stream().map(NodeReport::status).filter(Objects::nonNull).toList();
        List<NodeReport> voters =
                nodes.stream().filter(node -> node.member.voter()).toList();
        boolean redundant = voters.size() > 1
                && voters.stream()
                        .allMatch(node -> node.status != null && node.status.voting() && node.status.writable());
        return new ShardReport(
                shard,
                statuses.stream().anyMatch(NodeStatus::readable),
                statuses.stream().anyMatch(NodeStatus::acceptsChanges),
                redundant,
                ZoneCheck.findRisk(voters.stream()
                        .map(NodeReport::status)
                        .filter(Objects::nonNull)
                        .toList()),
                nodes);
    }

    /** Makes the listener {@code newId} a voter of its shard in place of {@code oldId}. Safe to repeat. */
    public void replaceVoter(int oldId, int newId, boolean allowSharedZone) {
        ShardReport shard = findShard(newId);
        if (!allowSharedZone) {
            checkSuccessorZone(shard, oldId, newId);
        }
        NodeReport leader = shard.nodes.stream()
                .filter(node -> node.status != null && node.status.role() == RaftRole.LEADER)
                .max(Comparator.comparingLong(
                        node -> Objects.requireNonNull(node.status).term()))
                .orElseThrow(() -> new TrimfanException(Code.UNAVAILABLE, "the shard of node %d has no leader", newId));
        callNode(
                leader,
                PeerMethod.REPLACE_VOTER,
                ByteBuffer.allocate(2 * Integer.BYTES)
                        .putInt(oldId)
                        .putInt(newId)
                        .array());
    }

    /** Compares only the listener with the voters that stay, so that a shard can leave a shared zone one voter at a time. */
    private static void checkSuccessorZone(ShardReport shard, int oldId, int newId) {
        NodeReport successor = shard.getNode(newId);
        if (successor.member.voter()
                || shard.nodes.stream().noneMatch(node -> node.member.voter() && node.member.id() == oldId)) {
            // The leader changes nothing in these cases.
            return;
        }
        for (NodeReport voter : shard.nodes) {
            if (!voter.member.voter() || voter.member.id() == oldId) {
                continue;
            }
            if (voter.status != null && successor.status != null) {
                ZoneCheck.refuseRisk(ZoneCheck.findRisk(List.of(voter.status, successor.status)));
            } else if (Stream.of(voter.status, successor.status)
                    .anyMatch(status -> status != null && status.zone() != null)) {
                ZoneCheck.refuseRisk("the zone of node %d is unknown, because it does not respond"
                        .formatted(voter.status == null ? voter.member.id() : newId));
            }
        }
    }

    /** Lets a node vote without the voters that it cannot reach, until it restarts. Their writes may be lost. */
    public void overrideVoteGuard(int nodeId) {
        NodeReport node = findShard(nodeId).getNode(nodeId);
        if (node.status != null && node.status.writable()) {
            throw new TrimfanException(Code.FAILED_PRECONDITION, "node %d can write, so it needs no override", nodeId);
        }
        callNode(node, PeerMethod.OVERRIDE_GUARD, new byte[0]);
    }

    private ShardReport findShard(int nodeId) {
        return fetchReport().shards.stream()
                .filter(shard -> shard.nodes.stream().anyMatch(node -> node.member.id() == nodeId))
                .findAny()
                .orElseThrow(() -> new TrimfanException(Code.NOT_FOUND, "the store has no member with id=%d", nodeId));
    }

    private void callNode(NodeReport node, PeerMethod method, byte[] body) {
        NodeStatus status = node.status;
        if (status == null) {
            throw new TrimfanException(Code.UNAVAILABLE, "node %d: %s", node.member.id(), node.error);
        }
        UUID storeId = status.storeId();
        try (PeerClient client = new PeerClient(credentials)) {
            client.call(
                    node.member,
                    storeId == null
                            ? null
                            : new NodeIdentity(storeId, status.shardCount(), status.shard(), status.nodeId()),
                    method,
                    body,
                    TIMEOUT);
        }
    }

    private static HostAndPort getAddress(StoreMember member) {
        return HostAndPort.fromParts(member.host(), member.port());
    }

    /** The responses for one report. Each address is asked once. */
    private final class Survey {
        private final Map<HostAndPort, CompletableFuture<NodeStatus>> responses = new HashMap<>();

        /** Asks {@code addresses} concurrently, and returns every status that this survey has received. */
        @CanIgnoreReturnValue
        List<NodeStatus> fetchStatuses(Stream<HostAndPort> addresses) {
            try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
                addresses
                        .filter(address -> !responses.containsKey(address))
                        .forEach(address -> responses.put(
                                address,
                                CompletableFuture.supplyAsync(
                                        () -> StoreStatusClient.fetchStatus(address, credentials), executor)));
            }
            return responses.values().stream()
                    .filter(response -> !response.isCompletedExceptionally())
                    .map(CompletableFuture::join)
                    .toList();
        }

        NodeReport reportNode(StoreMember member, @Nullable UUID storeId) {
            fetchStatuses(Stream.of(getAddress(member)));
            CompletableFuture<NodeStatus> response = requireNonNull(responses.get(getAddress(member)));
            if (response.isCompletedExceptionally()) {
                return new NodeReport(member, null, describeFailure(getAddress(member)));
            }
            NodeStatus status = response.join();
            return status.nodeId() == member.id()
                            && (status.storeId() == null || status.storeId().equals(storeId))
                    ? new NodeReport(member, status, null)
                    : new NodeReport(
                            member,
                            null,
                            "its address belongs to node %d of store %s".formatted(status.nodeId(), status.storeId()));
        }

        String describeFailure(HostAndPort address) {
            return String.valueOf(
                    requireNonNull(responses.get(address)).exceptionNow().getMessage());
        }
    }
}
