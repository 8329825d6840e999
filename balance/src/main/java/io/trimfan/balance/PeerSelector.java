package io.trimfan.balance;

import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Makes one choice: among the candidates of the lowest rank, each is selected with a probability inverse to its cost. Not thread-safe.
 *
 * @param <P> the type of a peer
 */
public final class PeerSelector<P> {
    /*
     * If every caller took the cheapest peer, callers with the same outdated estimates would overload it together, and a peer that
     * was slow once would get no call that corrects its estimate. The least of exponential variates whose means are the costs has
     * the required distribution, and a small change of one cost rarely changes which it is.
     */

    /** Multiplies the cost of a peer in another zone, which is as likely as a local one that takes three times as long. */
    public static final double REMOTE_ZONE_COST_FACTOR = 81;

    private final long seed;
    private @Nullable P selection;
    private int selectionRank = Integer.MAX_VALUE;
    private double selectionVariate = Double.POSITIVE_INFINITY;

    /** The same {@code seed} and candidates give the same selection, in any order. */
    public PeerSelector(long seed) {
        this.seed = seed;
    }

    /** {@code key} distinguishes {@code peer} from the other candidates, as an index or a hash of its ID does. */
    public void addCandidate(P peer, long key, int rank, double cost) {
        if (rank > selectionRank) {
            return;
        }
        double variate = cost * new SplittableRandom(seed + key).nextExponential();
        if (rank < selectionRank || variate < selectionVariate) {
            selection = peer;
            selectionRank = rank;
            selectionVariate = variate;
        }
    }

    /** Returns null if there was no candidate. */
    public @Nullable P getSelection() {
        return selection;
    }
}
