package io.trimfan.storeserver.raft;

import com.google.common.base.Ticker;
import io.trimfan.core.Json;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.store.member.StoreMember;
import io.trimfan.storeserver.config.StoreNodeOptions;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Tells an empty founder that a store still uses its address. Thread-safe.
 *
 * <p>An empty disk does not know the voters that have replaced founders, so they name themselves in their polls. Any holder of the
 * node token can send such a notice. It therefore only delays the creation of a store, and no node connects to its address.
 */
public final class CreationGuard {
    /** Several poll intervals, so that a running voter has reached a founder that has just started. */
    private static final Duration START_DELAY = Duration.ofSeconds(2);

    private static final Duration NOTICE_TIMEOUT = Duration.ofSeconds(10);

    /** The body of a poll. */
    private record Notice(StoreMember voter, int founderCount) {}

    private record Arrival(StoreMember voter, long nanos) {}

    private final int founderCount;
    private final Ticker ticker;
    private final long startNanos;
    private volatile @Nullable Arrival lastArrival;

    public CreationGuard(int founderCount, Ticker ticker) {
        this.founderCount = founderCount;
        this.ticker = ticker;
        startNanos = ticker.read();
    }

    /** Returns the body of this node's polls, which is empty for a founder and for a node that is known to be a listener. */
    static byte[] encodeNotice(StoreNodeOptions options, NodeStatus status) {
        boolean mayBeVoter = status.role() == NodeStatus.RaftRole.STARTING
                || status.selectVoters().stream().anyMatch(voter -> voter.id() == status.nodeId());
        return mayBeVoter && status.nodeId() > options.founders().size()
                ? Json.toBytes(new Notice(options.self(), options.founders().size()))
                : new byte[0];
    }

    public void recordPoll(byte[] body) {
        if (body.length > 0) {
            Notice notice = Json.parse(PeerMonitor.MAPPER, body, Notice.class, "the poll of a store node");
            if (notice.founderCount == founderCount) {
                lastArrival = new Arrival(notice.voter, ticker.read());
            }
        }
    }

    /** Returns the voter whose notice arrived last, or null after {@link #NOTICE_TIMEOUT}. */
    public @Nullable StoreMember findPollingVoter() {
        Arrival arrival = lastArrival;
        return arrival != null && ticker.read() - arrival.nanos < NOTICE_TIMEOUT.toNanos() ? arrival.voter : null;
    }

    /** Whether a voter of a store polls this node, or has had no time to. */
    public boolean blocksCreation() {
        return ticker.read() - startNanos < START_DELAY.toNanos() || findPollingVoter() != null;
    }
}
