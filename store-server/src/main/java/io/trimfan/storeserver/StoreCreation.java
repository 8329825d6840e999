package io.trimfan.storeserver;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.FormatMethod;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.node.Credentials;
import io.trimfan.store.member.StoreMember;
import io.trimfan.store.replicated.ReplicatedUri;
import io.trimfan.storeserver.StoreAdministration.NodeReport;
import io.trimfan.storeserver.StoreAdministration.ShardReport;
import io.trimfan.storeserver.StoreAdministration.StoreReport;
import io.trimfan.storeserver.peer.PeerClient;
import io.trimfan.storeserver.peer.PeerMethod;
import io.trimfan.storeserver.raft.PeerState;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * One run of {@code admin create-store}, the only way in which a store or a shard's log begins.
 *
 * <p>The store's ID derives from the random IDs of its initial voters' disks. So concurrent and repeated runs create the same
 * store, and none gives a part in the creation to a disk that was emptied later. See journal/explicit-creation.md.
 */
public final class StoreCreation {
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(15);

    /** {@code created} is false if the store already existed. */
    public record Result(UUID storeId, boolean created) {}

    private final StoreAdministration administration;
    private final PeerClient client;
    private final boolean allowSharedZone;
    private final Consumer<UUID> precondition;
    private boolean hasChangedNodes;

    private StoreCreation(
            StoreAdministration administration,
            PeerClient client,
            boolean allowSharedZone,
            Consumer<UUID> precondition) {
        this.administration = administration;
        this.client = client;
        this.allowSharedZone = allowSharedZone;
        this.precondition = precondition;
    }

    /**
     * Creates a store if all initial voters have empty disks, or finishes an interrupted creation. Blocks until every shard has
     * a log.
     *
     * @param precondition receives the ID of a new store before any node does, and throws to refuse it
     */
    @CanIgnoreReturnValue
    public static Result createStore(
            ReplicatedUri uri,
            Credentials credentials,
            Duration timeout,
            boolean allowSharedZone,
            Consumer<UUID> precondition) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        try (PeerClient client = new PeerClient(credentials)) {
            StoreCreation creation =
                    new StoreCreation(new StoreAdministration(uri, credentials), client, allowSharedZone, precondition);
            while (true) {
                try {
                    return creation.tryCreation();
                } catch (TrimfanException e) {
                    if (e.getCode() != Code.UNAVAILABLE) {
                        throw e;
                    }
                    if (stopwatch.elapsed().compareTo(timeout) > 0) {
                        throw new TrimfanException(
                                Code.DEADLINE_EXCEEDED,
                                e,
                                "the store is not complete after %d s: %s",
                                timeout.toSeconds(),
                                e.getMessage());
                    }
                }
                Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
            }
        }
    }

    /** Throws {@code UNAVAILABLE} with what it waits for, until the store is complete. */
    private Result tryCreation() {
        StoreReport report = administration.fetchReport();
        Map<StoreMember, PeerState> states = fetchVoterStates(report);
        List<UUID> initialDiskIds = states.values().stream()
                .map(PeerState::initialDiskIds)
                .filter(diskIds -> !diskIds.isEmpty())
                .findFirst()
                .orElse(List.of());
        if (states.values().stream().allMatch(state -> state.status().storeId() == null)) {
            if (report.storeId() != null) {
                throw createWaitError("no voter of store %s responds", report.storeId());
            }
            if (!allowSharedZone) {
                report.shards().forEach(shard -> ZoneCheck.refuseRisk(shard.zoneRisk()));
            }
            initialDiskIds = states.values().stream().map(PeerState::diskId).toList();
            precondition.accept(StoreJoin.Store.of(initialDiskIds).id());
        }
        for (Map.Entry<StoreMember, PeerState> voter : states.entrySet()) {
            if (voter.getValue().status().storeId() == null
                    && initialDiskIds.contains(voter.getValue().diskId())) {
                sendDiskIds(voter.getKey(), initialDiskIds);
            }
        }
        if (report.storeId() == null) {
            throw createWaitError("no node has joined it yet");
        }
        report.shards().forEach(shard -> checkShard(shard, states));
        return new Result(report.storeId(), hasChangedNodes);
    }

    /** Returns the states in order of node ID. A new store needs those of all voters. */
    private Map<StoreMember, PeerState> fetchVoterStates(StoreReport report) {
        Map<StoreMember, PeerState> states = new LinkedHashMap<>();
        for (ShardReport shard : report.shards()) {
            for (NodeReport node : listVoters(shard)) {
                if (node.status() != null) {
                    states.put(node.member(), PeerState.fetch(client, node.member()));
                } else if (report.storeId() == null) {
                    throw createWaitError("node %d: %s", node.member().id(), String.valueOf(node.error()));
                }
            }
        }
        return states;
    }

    private void sendDiskIds(StoreMember voter, List<UUID> initialDiskIds) {
        try {
            client.call(voter, null, PeerMethod.CREATE_STORE, Json.toBytes(initialDiskIds), CALL_TIMEOUT);
            hasChangedNodes = true;
        } catch (TrimfanException e) {
            // The node may have joined meanwhile, through another run or through the two other voters.
            throw e.getCode() == Code.FAILED_PRECONDITION ? createWaitError("%s", String.valueOf(e.getMessage())) : e;
        }
    }

    private static void checkShard(ShardReport shard, Map<StoreMember, PeerState> states) {
        List<NodeReport> voters = listVoters(shard);
        int joinedCount = 0;
        for (NodeReport voter : voters) {
            PeerState state = states.get(voter.member());
            if (state != null && Boolean.TRUE.equals(state.creationPending())) {
                throw createWaitError(
                        "node %d has seen no commit yet: %s",
                        voter.member().id(), state.status().detail());
            }
            joinedCount += state != null && state.status().storeId() != null ? 1 : 0;
        }
        if (joinedCount <= voters.size() / 2) {
            throw createWaitError(
                    "%d of the %d voters of shard %d respond and belong to it; see 'trimfan admin store-status'",
                    joinedCount, voters.size(), shard.shard());
        }
    }

    private static List<NodeReport> listVoters(ShardReport shard) {
        return shard.nodes().stream().filter(node -> node.member().voter()).toList();
    }

    @FormatMethod
    private static TrimfanException createWaitError(String format, Object... arguments) {
        return new TrimfanException(Code.UNAVAILABLE, format, arguments);
    }
}
