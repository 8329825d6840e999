package io.trimfan.balance;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses among peers that are too many for one caller to measure, by the delays that they report. */
public final class PeerSample {
    /*
     * If a third of the peers are slow, the better of two draws still sends them a ninth of the calls. So more are drawn. Their cost is
     * nearly constant up to a threshold, so that callers do not herd to the best, and rises steeply above it. The threshold follows the
     * faster peers' delay, so those are never avoided, however slow all are. See journal/slow-roots.md.
     */

    private static final int DRAW_COUNT = 16;
    private static final double THRESHOLD_FACTOR = 2;
    private static final int COST_EXPONENT = 4;

    /** A shorter delay is no reason to avoid a peer. */
    private static final long MIN_THRESHOLD_NANOS = MILLISECONDS.toNanos(5);

    /** What the choice needs to know of a peer. */
    public interface Peer {
        /** Returns its {@link ExcessDelay}. */
        long getDelayNanos(long nowNanos);

        /** Returns the factor of its cost that is due to the caller's own calls, which is 1 for an idle peer. */
        double getLoadFactor();

        /** Is called when its delay is above the threshold. It then gets few calls, so it needs a probe to show its recovery. */
        void onAvoided(long nowNanos);
    }

    private PeerSample() {}

    /** Returns one of the {@code peers} that pass {@code filter}, or null if none does. */
    public static <P extends Peer> @Nullable P selectPeer(
            List<P> peers, Predicate<P> filter, long nowNanos, RandomGenerator random) {
        List<P> drawn = drawPeers(peers, filter, random);
        if (drawn.isEmpty()) {
            return null;
        }
        long[] delays = new long[drawn.size()];
        Arrays.setAll(delays, index -> drawn.get(index).getDelayNanos(nowNanos));
        double thresholdNanos = computeThresholdNanos(delays);
        PeerSelector<P> selector = new PeerSelector<>(random.nextLong());
        for (int index = 0; index < delays.length; index++) {
            P peer = drawn.get(index);
            double ratio = delays[index] / thresholdNanos;
            selector.addCandidate(
                    peer, /* key= */ index, /* rank= */ 0, (1 + Math.pow(ratio, COST_EXPONENT)) * peer.getLoadFactor());
            if (ratio > 1) {
                peer.onAvoided(nowNanos);
            }
        }
        return selector.getSelection();
    }

    private static double computeThresholdNanos(long[] delays) {
        long[] sorted = delays.clone();
        Arrays.sort(sorted);
        return Math.max((double) MIN_THRESHOLD_NANOS, THRESHOLD_FACTOR * sorted[sorted.length / 4]);
    }

    private static <P> List<P> drawPeers(List<P> peers, Predicate<P> filter, RandomGenerator random) {
        List<P> remaining = new ArrayList<>(peers);
        List<P> drawn = new ArrayList<>(DRAW_COUNT);
        while (drawn.size() < DRAW_COUNT && !remaining.isEmpty()) {
            Collections.swap(remaining, random.nextInt(remaining.size()), remaining.size() - 1);
            P peer = remaining.removeLast();
            if (filter.test(peer)) {
                drawn.add(peer);
            }
        }
        return drawn;
    }
}
