package io.trimfan.storeserver.raft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the final position of a voter that has stopped cleanly, so that its next {@link VoteGuard} can open without the third voter.
 * It lives in memory only, so no old disk can bring a record back. Thread-safe.
 *
 * <p>An <i>incarnation</i> is a replica from its opening to its end. A record must reach no incarnation but the first that opens
 * its guard afterwards, since that one makes new promises. journal/store-clean-restart.md has the whole argument.
 *
 * <ol>
 *   <li>An incarnation leaves its record with one witness only. So the next one opens its guard only after a response from that
 *       witness, whether it uses the record or reads both voters.
 *   <li>The first poll of another incarnation takes the record, and changes the token, which voids a record that is still in transit.
 *   <li>While that voter is stopped, the voters can change only through the witness's log. A change voids the record.
 *   <li>An incarnation of an earlier release does not name itself, so any poll of that release voids every record and token.
 * </ol>
 */
public final class StopWitness {
    /** The body of a poll. */
    public record Poll(@Nullable Integer nodeId, @Nullable UUID incarnationId) {
        static final Poll EARLIER_RELEASE = new Poll(null, null);

        /** From a caller that passes the response to no guard. */
        static final Poll WITHOUT_REPLICA = new Poll(null, new UUID(0, 0));
    }

    /**
     * The response to a {@link Poll}.
     *
     * @param token what the polling incarnation must present with its own record
     * @param previousStop the record of the incarnation before it, or null
     */
    public record Reply(UUID token, @Nullable StopRecord previousStop) {}

    /** A term and an entry that are at or after every one that a node had stored or acknowledged when it stopped. */
    public record StopRecord(long term, LogPosition lastEntry) {}

    record Deposit(int nodeId, UUID token, List<Set<Integer>> voterSets, StopRecord stop) {}

    /** The members in the witness's log, and the index of the entry that lists them. */
    record Configuration(long index, List<Set<Integer>> voterSets) {}

    private record Session(
            UUID incarnationId,
            Reply reply,
            @Nullable StopRecord stop,
            @Nullable Configuration configurationAtStop) {}

    private final Map<Integer, Session> sessionsByNodeId = new HashMap<>();

    /** Returns null unless the poll is from a voter. */
    synchronized @Nullable Reply handlePoll(Poll poll, Configuration configuration) {
        sessionsByNodeId.keySet().removeIf(nodeId -> !isVoter(nodeId, configuration));
        if (poll.incarnationId == null) {
            sessionsByNodeId.clear();
            return null;
        }
        if (poll.nodeId == null || !isVoter(poll.nodeId, configuration)) {
            return null;
        }
        Session session = sessionsByNodeId.get(poll.nodeId);
        if (session == null || !session.incarnationId.equals(poll.incarnationId)) {
            StopRecord stop =
                    session != null && configuration.equals(session.configurationAtStop) ? session.stop : null;
            session = new Session(poll.incarnationId, new Reply(UUID.randomUUID(), stop), null, null);
            sessionsByNodeId.put(poll.nodeId, session);
        }
        return session.reply;
    }

    /** Returns whether the record is kept. */
    synchronized boolean handleDeposit(Deposit deposit, Configuration configuration) {
        Session session = sessionsByNodeId.get(deposit.nodeId);
        if (session == null
                || !session.reply.token.equals(deposit.token)
                || configuration.voterSets.size() != 1
                || !configuration.voterSets.equals(deposit.voterSets)) {
            return false;
        }
        sessionsByNodeId.put(
                deposit.nodeId, new Session(session.incarnationId, session.reply, deposit.stop, configuration));
        return true;
    }

    private static boolean isVoter(int nodeId, Configuration configuration) {
        return configuration.voterSets.stream().anyMatch(voterIds -> voterIds.contains(nodeId));
    }
}
