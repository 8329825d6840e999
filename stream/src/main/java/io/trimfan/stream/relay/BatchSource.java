package io.trimfan.stream.relay;

import io.trimfan.stream.wire.RelayOffer;
import org.jspecify.annotations.Nullable;

/** Whether a loaded table gets its batches from a relay, to which its publisher has redirected it. One thread uses it. */
public final class BatchSource {
    /** A subscriber returns to its publisher after this long, which then decides again. */
    public static final int LEASE_TICK_COUNT = 120;

    /** A relay sends whole blocks, so only a publisher can spend the last bytes of an allowance. */
    public static final int MIN_ALLOWANCE_BYTES = 256 << 10;

    /** 500 to 750 ms, for which roots still delay a batch. */
    private static final int MAX_SILENT_TICK_COUNT = 3;

    /** A relay that sends rows may be catching up, which a new connection would only delay. */
    private static final int MAX_LATE_TICK_COUNT = 6;

    private final String ownAddress;
    private @Nullable String relayAddress;
    private long epochId;
    private int leaseTickCount;
    private int silentTickCount;
    private int lateTickCount;
    private boolean hasReceivedBlock;
    private String lateRelayAddress = "";
    private boolean isUnreachable;

    public BatchSource(String ownAddress) {
        this.ownAddress = ownAddress;
    }

    /** Returns null while the batches come from a publisher. */
    public @Nullable String getRelayAddress() {
        return relayAddress;
    }

    /** Returns the offer for a new subscription in the epoch {@code newEpochId}. Relays close their connections at each new epoch. */
    public RelayOffer takeOffer(long newEpochId) {
        RelayOffer offer = newEpochId == epochId
                ? new RelayOffer(ownAddress, lateRelayAddress, isUnreachable)
                : new RelayOffer(ownAddress, "", false);
        lateRelayAddress = "";
        isUnreachable = false;
        return offer;
    }

    public void followRelay(String address, long relayEpochId) {
        relayAddress = address;
        epochId = relayEpochId;
        hasReceivedBlock = false;
        leaseTickCount = 0;
        silentTickCount = 0;
        lateTickCount = 0;
    }

    public void recordProgress(boolean isCaughtUp) {
        hasReceivedBlock = true;
        silentTickCount = 0;
        lateTickCount = isCaughtUp ? 0 : lateTickCount;
    }

    public void handleFailure() {
        leaveLateRelay(!hasReceivedBlock);
    }

    public void leaveRelay() {
        relayAddress = null;
    }

    /** Only a publisher repairs a fork, so another {@code currentEpochId} ends the lease. */
    public void handleTick(long currentEpochId, long allowanceBytes) {
        if (++leaseTickCount >= LEASE_TICK_COUNT || currentEpochId != epochId || allowanceBytes < MIN_ALLOWANCE_BYTES) {
            leaveRelay();
        } else if (++silentTickCount >= MAX_SILENT_TICK_COUNT || ++lateTickCount >= MAX_LATE_TICK_COUNT) {
            leaveLateRelay(false);
        }
    }

    private void leaveLateRelay(boolean hasFailed) {
        if (relayAddress != null) {
            lateRelayAddress = relayAddress;
            isUnreachable = hasFailed;
            leaveRelay();
        }
    }
}
