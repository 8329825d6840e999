package io.trimfan.store.valkey;

import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static io.trimfan.store.backend.StoreFutures.hasElapsed;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.valkey.ClusterView.Member;
import io.trimfan.store.valkey.ValkeyTopology.Shard;
import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Moves hash slots to one shard. A fence key in a slot stops its writes, and is copied with its rows. So both shards
 * have the same rows for as long as either could own the slot. See journal/store-resharding.md.
 */
final class SlotMover {
    /** The writes of a step's slots wait until it ends. */
    private static final int MAX_STEP_SLOT_COUNT = 64;

    private static final int MAX_STEP_KEY_COUNT = 5_000;

    /** Covers a failover, and the restart of a server. */
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);

    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final Duration AGREEMENT_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration AGREEMENT_POLL_INTERVAL = Duration.ofMillis(10);

    private final ShardCommit.Context context;
    private final ValkeyTopology topology;
    private final BitSet requestedSlots;
    private final HostAndPort targetAddress;

    /** Identifies the target shard after a failover. */
    private int targetAnchorSlot = ValkeyKeys.NO_SLOT;

    SlotMover(ShardCommit.Context context, BitSet requestedSlots, HostAndPort targetAddress) {
        this.context = context;
        topology = context.topology();
        this.requestedSlots = requestedSlots;
        this.targetAddress = targetAddress;
    }

    /** Returns the requested slots that stay on other shards, because moving them would change an anchor slot. */
    BitSet moveSlots() {
        // An unknown address fails at once.
        var _ = topology.getNode(targetAddress);
        long progressNanos = System.nanoTime();
        while (true) {
            Map<ValkeyNode, SlotServer> servers = new LinkedHashMap<>();
            try {
                SlotServer target = connectPrimaries(servers);
                List<SlotServer> sources = servers.values().stream()
                        .filter(server -> server != target)
                        .toList();
                releaseSlots(target, sources);
                if (!moveNextSlots(target, sources)) {
                    return findRemainingSlots(target, sources);
                }
                releaseSlots(target, sources);
                progressNanos = System.nanoTime();
            } catch (TrimfanException e) {
                if (e.getCode() != Code.UNAVAILABLE) {
                    throw e;
                }
                if (hasElapsed(progressNanos, RETRY_TIMEOUT)) {
                    throw new TrimfanException(
                            e.getCode(),
                            e,
                            "%s; writes to up to %d hash slots may fail until you run this command again",
                            e.getMessage(),
                            MAX_STEP_SLOT_COUNT);
                }
                Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
            } finally {
                servers.values().forEach(SlotServer::close);
            }
        }
    }

    /** Adds every primary to {@code servers}, ends the imports of a failed step, and returns the target. */
    private SlotServer connectPrimaries(Map<ValkeyNode, SlotServer> servers) {
        ValkeyNode target = findTarget();
        // The target is first: while it imports from a failed source, roots cannot route those slots.
        for (ValkeyNode node : Stream.concat(
                        Stream.of(target), topology.getShards().stream().map(Shard::primary))
                .distinct()
                .toList()) {
            SlotServer server = new SlotServer(context, node);
            servers.put(node, server);
            server.excludeOtherMovers();
            BitSet importedSlots = new BitSet();
            server.fetchSelf().sourceIdsByImportedSlot().keySet().forEach(importedSlots::set);
            server.stopImport(importedSlots);
        }
        return servers.values().iterator().next();
    }

    private ValkeyNode findTarget() {
        Shard shard = targetAnchorSlot == ValkeyKeys.NO_SLOT ? null : topology.findShard(targetAnchorSlot);
        if (shard != null) {
            return shard.primary();
        }
        ClusterView view = fetchView(targetAddress);
        Member primary = view.findMember(view.getSelf().primaryId()).orElse(view.getSelf());
        targetAnchorSlot = primary.getAnchorSlot();
        return topology.getNode(primary.address());
    }

    /** Returns false if no slot is left to move. */
    private boolean moveNextSlots(SlotServer target, List<SlotServer> sources) {
        Member targetMember = target.fetchSelf();
        for (SlotServer source : sources) {
            Member sourceMember = source.fetchSelf();
            BitSet slots = selectSlots(source, sourceMember, targetMember);
            if (slots.isEmpty()) {
                continue;
            }
            target.startImport(slots, sourceMember.id());
            source.addFences(slots);
            source.commitChanges();
            slots.stream().forEach(slot -> target.copySlot(slot, source));
            target.commitChanges();
            target.claimSlots(slots, targetMember.id());
            return true;
        }
        return false;
    }

    /** A shard's commit count and its witness records change despite a fence, so no anchor slot may move or change. */
    private BitSet selectSlots(SlotServer source, Member sourceMember, Member targetMember) {
        BitSet movableSlots = selectRequestedSlots(sourceMember);
        movableSlots.andNot(ValkeyKeys.getSlotsUpToAnchor(sourceMember.getAnchorSlot()));
        BitSet slots = new BitSet();
        if (!targetMember.ownsSlots() && !movableSlots.isEmpty()) {
            slots.set(ValkeyKeys.selectAnchorSlot(movableSlots::get));
            return slots;
        }
        movableSlots.andNot(ValkeyKeys.getSlotsUpToAnchor(targetMember.getAnchorSlot()));
        long keyCount = 0;
        for (int slot : movableSlots.stream().limit(MAX_STEP_SLOT_COUNT).toArray()) {
            if (keyCount < MAX_STEP_KEY_COUNT) {
                keyCount += source.countKeys(slot);
                slots.set(slot);
            }
        }
        return slots;
    }

    /** Removes the fences of the slots that the target has claimed, once no other shard can regain them. */
    private void releaseSlots(SlotServer target, List<SlotServer> sources) {
        Member targetMember = target.fetchSelf();
        BitSet slots = target.findFencedSlots(selectRequestedSlots(targetMember));
        if (slots.isEmpty()) {
            return;
        }
        waitForAgreement(target, targetMember.id(), slots);
        targetAnchorSlot = targetMember.getAnchorSlot();
        // A source that failed before it heard of the claim has kept its copy.
        for (SlotServer source : sources) {
            BitSet staleSlots = source.findNonEmptySlots(slots);
            source.startImport(staleSlots, targetMember.id());
            staleSlots.stream().forEach(slot -> source.deleteKeys(slot, Set.of()));
            source.stopImport(staleSlots);
        }
        target.removeFences(slots);
        target.commitChanges();
    }

    private void waitForAgreement(SlotServer target, String targetId, BitSet slots) {
        long startNanos = System.nanoTime();
        for (Member member : target.fetchView().members()) {
            while (!member.isFailed()
                    && fetchView(member.address())
                            .findMember(targetId)
                            .filter(owner -> slots.stream().allMatch(owner.slots()::get))
                            .isEmpty()) {
                if (hasElapsed(startNanos, AGREEMENT_TIMEOUT)) {
                    throw createFailure("the server %s has not learned the new owner of the hash slots %s"
                            .formatted(member.address(), slots));
                }
                Uninterruptibles.sleepUninterruptibly(AGREEMENT_POLL_INTERVAL);
            }
        }
    }

    private BitSet findRemainingSlots(SlotServer target, List<SlotServer> sources) {
        // A failed step may have removed its fences on the primary alone.
        target.commitChanges();
        BitSet remainingSlots = new BitSet();
        sources.forEach(source -> remainingSlots.or(selectRequestedSlots(source.fetchSelf())));
        BitSet expectedSlots = (BitSet) requestedSlots.clone();
        expectedSlots.andNot(remainingSlots);
        if (!expectedSlots.equals(selectRequestedSlots(target.fetchSelf()))) {
            throw createFailure("a requested hash slot has no owner or two owners, expected one");
        }
        return remainingSlots;
    }

    private BitSet selectRequestedSlots(Member owner) {
        BitSet slots = (BitSet) owner.slots().clone();
        slots.and(requestedSlots);
        return slots;
    }

    private ClusterView fetchView(HostAndPort address) {
        return awaitResult(topology.getNode(address)
                .getControlConnection()
                .thenCompose(ValkeyConnection::fetchView)
                .orTimeout(AGREEMENT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
    }

    static TrimfanException createFailure(String problem) {
        return new TrimfanException(Code.UNAVAILABLE, "cannot move the feature store's slots: %s", problem);
    }
}
