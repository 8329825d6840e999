package io.trimfan.storeserver.raft;

import com.google.common.collect.ImmutableList;
import io.trimfan.storeserver.raft.StopWitness.Deposit;
import io.trimfan.storeserver.raft.StopWitness.Poll;
import io.trimfan.storeserver.raft.StopWitness.StopRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A model of Raft on three voters around the real {@link VoteGuard}, {@link StopWitness} and {@link PollRound}. Messages are delayed,
 * reordered and lost, any node crashes or restarts cleanly, and one node's disk reverts to any earlier state.
 */
final class SimulatedShard {
    private static final ImmutableList<Set<Integer>> VOTER_SETS = ImmutableList.of(Set.of(0, 1, 2));
    private static final StopWitness.Configuration CONFIGURATION = new StopWitness.Configuration(0, VOTER_SETS);

    /** A broken safety property. */
    static final class Violation extends RuntimeException {
        Violation(String message) {
            super(message);
        }
    }

    /** A rule of the guard, which a run can skip to show that it is needed. */
    enum Rule {
        VOTE,
        CANDIDACY,
        LEADER,
        /** A stopping node leaves its record with one voter only. */
        SINGLE_WITNESS,
        /** Every poll of a new incarnation reaches the witness, which voids the earlier record. */
        CLAIM
    }

    private record PollResponse(LogState state, StopWitness.@Nullable Reply reply) {}

    private record Entry(long term, int value) {}

    private record Disk(long term, int votedFor, List<Entry> log) {
        LogPosition getLastEntry() {
            return log.isEmpty() ? LogPosition.NONE : new LogPosition(log.getLast().term, log.size() - 1);
        }
    }

    private final Random random;
    private final Set<Rule> rules;
    private final boolean hasCleanStops;
    private final List<Node> nodes = IntStream.range(0, 3).mapToObj(Node::new).toList();
    private final List<Runnable> messages = new ArrayList<>();
    private final List<Disk> oldDisks = new ArrayList<>(List.of(new Disk(0, -1, List.of())));
    private final NavigableMap<Long, List<Entry>> logsAtElection = new TreeMap<>();
    private List<Entry> committed = List.of();
    private int lastValue;
    private long lastIncarnation;
    private int earlyOpeningCount;

    SimulatedShard(long seed, Set<Rule> rules, boolean hasCleanStops) {
        this.hasCleanStops = hasCleanStops;
        random = new Random(seed);
        this.rules = rules;
    }

    void runFaults(int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            Node node = nodes.get(random.nextInt(3));
            switch (random.nextInt(24)) {
                case 0, 1 -> node.startElection();
                case 2, 3, 4 -> node.appendEntry();
                case 5, 6 -> node.pollVoters();
                case 7 -> {
                    if (hasCleanStops && random.nextBoolean()) {
                        if (node.id == 0) {
                            oldDisks.add(node.disk);
                        }
                        node.restartCleanly();
                        continue;
                    }
                    if (node.id == 0) {
                        oldDisks.add(node.disk);
                        node.disk = oldDisks.get(random.nextInt(oldDisks.size()));
                    }
                    if (node.id == 0 || random.nextInt(4) == 0) {
                        node.restartProcess();
                    }
                }
                default -> {
                    if (!messages.isEmpty()) {
                        Runnable message = messages.remove(random.nextInt(messages.size()));
                        if (random.nextInt(5) > 0) {
                            message.run();
                        }
                    }
                }
            }
        }
    }

    /** Stops the faults, and returns whether the shard commits again. */
    boolean tryCommit() {
        deliverMessages();
        int committedCount = committed.size();
        for (int attempt = 0; attempt < 30 && committed.size() == committedCount; attempt++) {
            Node node = nodes.get(attempt / 2 % 3);
            nodes.forEach(Node::pollVoters);
            deliverMessages();
            node.startElection();
            deliverMessages();
            node.appendEntry();
            deliverMessages();
        }
        return committed.size() > committedCount;
    }

    /** Returns how often a guard has opened without a response from both other voters. */
    int getEarlyOpeningCount() {
        return earlyOpeningCount;
    }

    private void deliverMessages() {
        while (!messages.isEmpty()) {
            messages.removeFirst().run();
        }
    }

    private static boolean startsWith(List<Entry> log, List<Entry> prefix) {
        return log.size() >= prefix.size() && log.subList(0, prefix.size()).equals(prefix);
    }

    private static void checkProperty(boolean holds, String violation) {
        if (!holds) {
            throw new Violation(violation);
        }
    }

    private final class Node {
        private final int id;
        private Disk disk = new Disk(0, -1, List.of());
        private VoteGuard guard;
        private StopWitness witness = new StopWitness();
        private UUID incarnationId = new UUID(0, 0);
        private final Map<Integer, UUID> tokensByNodeId = new TreeMap<>();
        private int lastResponderId;

        /** The record of the last incarnation that could make promises, or null if it left none. */
        private @Nullable StopRecord expectedStop;

        private long leaderTerm = -1;
        private int commitCount;

        Node(int id) {
            this.id = id;
            guard = new VoteGuard(id, true, true);
        }

        void restartCleanly() {
            guard.seal();
            StopRecord stop = leaderTerm == disk.term ? null : guard.createStopRecord(getState());
            tokensByNodeId.forEach((witnessId, token) -> {
                if (stop != null && (witnessId == lastResponderId || !rules.contains(Rule.SINGLE_WITNESS))) {
                    Runnable deposit = () -> {
                        var _ = nodes.get(witnessId)
                                .witness
                                .handleDeposit(new Deposit(id, token, VOTER_SETS, stop), CONFIGURATION);
                    };
                    // A call that times out may still arrive.
                    if (random.nextInt(4) == 0) {
                        messages.add(deposit);
                    } else {
                        deposit.run();
                    }
                }
            });
            restartProcess();
            expectedStop = stop == null ? expectedStop : stop;
        }

        void restartProcess() {
            expectedStop = guard.isOpen() ? null : expectedStop;
            witness = new StopWitness();
            incarnationId = new UUID(0, ++lastIncarnation);
            tokensByNodeId.clear();
            guard = new VoteGuard(id, true, true);
            leaderTerm = -1;
            pollVoters();
        }

        /** A request may reach a later process of its recipient, but a response only the process that asked. */
        <T> void callOthers(Function<Node, T> handler, BiConsumer<Node, T> callback) {
            VoteGuard process = guard;
            nodes.stream()
                    .filter(other -> other.id != id)
                    .forEach(other -> messages.add(() -> {
                        T response = handler.apply(other);
                        messages.add(() -> {
                            if (process.equals(guard)) {
                                callback.accept(other, response);
                            }
                        });
                    }));
        }

        LogState getState() {
            boolean isReadyLeader = leaderTerm == disk.term && commitCount > 0;
            return new LogState(
                    disk.term,
                    disk.getLastEntry(),
                    guard.allowsLeader(disk.term),
                    isReadyLeader ? commitCount - 1L : null,
                    null,
                    VOTER_SETS);
        }

        void pollVoters() {
            int committedCount = committed.size();
            Map<Integer, LogState> states = new HashMap<>(Map.of(id, getState()));
            Poll poll = new Poll(id, incarnationId);
            boolean claims = rules.contains(Rule.CLAIM) || random.nextBoolean();
            callOthers(other -> other.handlePoll(claims ? poll : Poll.WITHOUT_REPLICA), (other, response) -> {
                LogState state = response.state;
                states.put(other.id, state);
                if (response.reply != null) {
                    tokensByNodeId.put(other.id, response.reply.token());
                    lastResponderId = other.id;
                    if (response.reply.previousStop() != null) {
                        checkProperty(response.reply.previousStop().equals(expectedStop), "a stop record is outdated");
                        guard.recordPreviousStop(response.reply.previousStop());
                    }
                }
                boolean wasOpen = guard.isOpen();
                PollRound round = new PollRound(0, states);
                guard.recordRound(round, false, Set.of());
                if (!wasOpen && guard.isOpen() && !guard.getMissingVoterIds().isEmpty()) {
                    earlyOpeningCount++;
                }
                PollRound.Leader leader = round.findConfirmedLeader();
                checkProperty(
                        leader == null || leader.commitIndex() + 1 >= committedCount, "a read index misses a commit");
                if (random.nextInt(4) == 0) {
                    // Stands for the response to a pre-vote.
                    raiseTerm(state.term());
                }
            });
        }

        PollResponse handlePoll(Poll poll) {
            return new PollResponse(getState(), witness.handlePoll(poll, CONFIGURATION));
        }

        void raiseTerm(long term) {
            if (term > disk.term) {
                disk = new Disk(term, -1, disk.log);
            }
        }

        void startElection() {
            long term = disk.term + 1;
            disk = new Disk(term, id, disk.log);
            LogPosition lastEntry = disk.getLastEntry();
            if (rules.contains(Rule.CANDIDACY) && !guard.allowsVote(term, lastEntry)) {
                return;
            }
            callOthers(voter -> voter.grantVote(id, term, lastEntry), (_, granted) -> {
                if (granted && disk.term == term && leaderTerm != term) {
                    leaderTerm = term;
                    commitCount = 0;
                    checkProperty(logsAtElection.put(term, disk.log) == null, "two leaders share a term");
                    checkLeaderCompleteness();
                }
            });
        }

        boolean grantVote(int candidateId, long term, LogPosition lastEntry) {
            if (rules.contains(Rule.VOTE) && !guard.allowsVote(term, lastEntry)) {
                return false;
            }
            raiseTerm(term);
            if (term < disk.term || disk.votedFor != -1 || lastEntry.compareTo(disk.getLastEntry()) < 0) {
                return false;
            }
            disk = new Disk(term, candidateId, disk.log);
            return true;
        }

        void appendEntry() {
            long term = disk.term;
            if (leaderTerm != term) {
                return;
            }
            List<Entry> log = Stream.concat(disk.log.stream(), Stream.of(new Entry(term, ++lastValue)))
                    .toList();
            disk = new Disk(term, id, log);
            callOthers(follower -> follower.acceptLog(term, log), (_, accepted) -> {
                if (accepted && disk.term == term) {
                    commitCount = Math.max(commitCount, log.size());
                    checkProperty(
                            startsWith(log, committed) || startsWith(committed, log), "a committed entry changed");
                    committed = log.size() > committed.size() ? log : committed;
                    checkLeaderCompleteness();
                }
            });
        }

        boolean acceptLog(long term, List<Entry> log) {
            if (term < disk.term || (rules.contains(Rule.LEADER) && !guard.allowsLeader(term))) {
                return false;
            }
            raiseTerm(term);
            if (!startsWith(disk.log, log)) {
                disk = new Disk(term, disk.votedFor, log);
            }
            return true;
        }

        void checkLeaderCompleteness() {
            if (!committed.isEmpty()) {
                logsAtElection
                        .tailMap(committed.getLast().term, false)
                        .values()
                        .forEach(log -> checkProperty(startsWith(log, committed), "a leader lacks a committed entry"));
            }
        }
    }
}
