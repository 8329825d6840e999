package io.trimfan.publisher;

import io.trimfan.stream.wire.PublisherStatus;
import java.util.Comparator;
import java.util.List;

/**
 * Decides which publisher follows the store, from the statuses of the reachable peers alone. Two active publishers cost only a
 * fork, which the lower epoch repairs, so no quorum is needed.
 */
final class Election {
    /** A lost connection is usually back within two ticks. */
    private static final int TAKEOVER_TICK_COUNT = 3;

    /** Each better candidate gets this long to take over first. */
    private static final int RANK_TICK_COUNT = 4;

    private static final Comparator<PublisherStatus> ORDER = Comparator.comparing(PublisherStatus::ready)
            .thenComparing(status -> status.history().selectLatest())
            .thenComparingLong(PublisherStatus::instanceId);

    private int vacantTickCount;

    /** Whether an active publisher should become a standby. One that is still loading gives way to any whole table. */
    static boolean shouldResign(PublisherStatus self, List<PublisherStatus> peers) {
        return peers.stream()
                .anyMatch(peer -> (peer.active() || (peer.ready() && !self.ready())) && ORDER.compare(peer, self) > 0);
    }

    /**
     * Whether a standby should become active at this tick.
     *
     * @param isFeedRecent whether its own feed works. Otherwise it is the one that is cut off.
     * @param isActiveStalled whether it could prove much more than the active publisher does
     */
    boolean shouldTakeOver(
            PublisherStatus self, List<PublisherStatus> peers, boolean isFeedRecent, boolean isActiveStalled) {
        boolean isVacant = self.ready()
                ? isActiveStalled || peers.stream().noneMatch(peer -> peer.active() && peer.ready())
                : peers.stream().noneMatch(peer -> (peer.active() && !isActiveStalled) || peer.ready());
        vacantTickCount = isVacant && isFeedRecent ? vacantTickCount + 1 : 0;
        long rank = peers.stream()
                .filter(peer -> !peer.active() && ORDER.compare(peer, self) > 0)
                .count();
        if (vacantTickCount < TAKEOVER_TICK_COUNT + RANK_TICK_COUNT * rank) {
            return false;
        }
        vacantTickCount = 0;
        return true;
    }
}
