package io.trimfan.publisher.replica;

import io.trimfan.stream.wire.PublisherStatus;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Selects the publisher from which a starting standby copies the table. Standbys that start together form a chain in the order of their
 * instance IDs, which begins at the active publisher even while that is still reading the store. So no link carries the table twice.
 */
public final class ReplicaSourceSelector {
    /** A predecessor that sends nothing for 3 s is cut off, or has started later. */
    private static final int STALL_TICK_COUNT = 12;

    private static final Comparator<PublisherStatus> ACTIVE_ORDER = Comparator.comparing(PublisherStatus::ready)
            .thenComparing(status -> status.history().selectLatest());

    private final long instanceId;
    private final Set<Long> stalledInstanceIds = new HashSet<>();
    private @Nullable Long predecessorId;
    private int silentTickCount;

    public ReplicaSourceSelector(long instanceId) {
        this.instanceId = instanceId;
    }

    /** Returns null if no publisher has begun a table. */
    public @Nullable String selectAddress(Map<String, PublisherStatus> peerByAddress) {
        Map.Entry<String, PublisherStatus> active = peerByAddress.entrySet().stream()
                .filter(peer ->
                        peer.getValue().active() && peer.getValue().history().hasEpoch())
                .max(Map.Entry.comparingByValue(ACTIVE_ORDER))
                .orElse(null);
        Optional<Map.Entry<String, PublisherStatus>> predecessor = peerByAddress.entrySet().stream()
                .filter(peer -> active != null && canPrecede(peer.getValue(), active.getValue()))
                .min(Map.Entry.comparingByValue(Comparator.comparingLong(PublisherStatus::instanceId)));
        predecessorId = predecessor.map(peer -> peer.getValue().instanceId()).orElse(null);
        return active == null ? null : predecessor.orElse(active).getKey();
    }

    /** Returns whether the selected address has become obsolete. */
    public boolean handleTick(boolean hasAdvanced) {
        silentTickCount = hasAdvanced || predecessorId == null ? 0 : silentTickCount + 1;
        if (silentTickCount <= STALL_TICK_COUNT || predecessorId == null) {
            return false;
        }
        silentTickCount = 0;
        stalledInstanceIds.add(predecessorId);
        return true;
    }

    private boolean canPrecede(PublisherStatus peer, PublisherStatus active) {
        return !peer.active()
                && !peer.ready()
                && peer.history().equals(active.history())
                && peer.instanceId() > instanceId
                && !stalledInstanceIds.contains(peer.instanceId());
    }
}
