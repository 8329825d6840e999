package io.trimfan.storeserver;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeRule;
import io.trimfan.store.member.NodeIdentity;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.store.member.NodeStatus.RaftRole;
import io.trimfan.storeserver.config.StoreNodeOptions;
import io.trimfan.storeserver.peer.PeerClient;
import io.trimfan.storeserver.raft.AppliedIndexFile;
import io.trimfan.storeserver.raft.DivergedReplicaException;
import io.trimfan.storeserver.raft.PeerPoller;
import io.trimfan.storeserver.raft.PeerState;
import io.trimfan.storeserver.raft.RaftReplica;
import io.trimfan.storeserver.raft.ReplicaEvents;
import io.trimfan.storeserver.raft.ShardClock;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's replica running, on its own thread. It joins the store, opens the replica, polls the other nodes, and
 * reopens the replica after a failure. A replica that is damaged is deleted and copied from the leader, but only
 * while the other voters have a leader without it.
 */
final class ReplicaSupervisor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaSupervisor.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final Duration REOPEN_DELAY = Duration.ofSeconds(1);

    /** A replica that has run this long does not count its earlier failures. */
    private static final Duration STABLE_TIME = Duration.ofMinutes(1);

    private static final int FAILURES_BEFORE_DISCARD = 2;
    private static final long MIN_FREE_BYTES = 32 << 20;
    private static final String EMPTY_DISK_DETAIL =
            "the disk is empty: waiting for two nodes of this shard to join their store. For a new store, run 'trimfan admin create-store'";

    private final StoreNodeOptions options;
    private final DataDirectory directory;
    private final LongSupplier freeBytes;
    private final PeerClient peers;
    private final ReplicaEvents events;
    private final PeerPoller monitor;
    private final CountDownLatch stopSignal = new CountDownLatch(1);
    private final RateLimiter emptyDiskLogLimiter = RateLimiter.create(1.0 / 60);
    private final AtomicLong generation = new AtomicLong();
    private final Thread thread =
            Thread.ofPlatform().name("store-supervisor").daemon().unstarted(this::superviseReplica);

    private volatile @Nullable RaftReplica replica;

    /** Why there is no replica, or null while one is being opened. */
    private volatile @Nullable String failure;

    private volatile boolean overridden;

    /** Counts only the failures that indicate damage. */
    private int failureCount;

    /** Whether the last failure was a log that is too short, of which an override keeps the intact part. */
    private boolean lacksAppliedEntries;

    private boolean hasDiverged;
    private @Nullable String loggedFailure;
    private long lastTransitionNanos;

    ReplicaSupervisor(
            StoreNodeOptions options,
            DataDirectory directory,
            LongSupplier freeBytes,
            LongSupplier wallClock,
            PeerClient peers,
            ReplicaEvents events) {
        this.options = options;
        this.directory = directory;
        this.freeBytes = freeBytes;
        this.peers = peers;
        this.events = events;
        monitor = new PeerPoller(
                options, peers, events, new ShardClock(options.self().id(), wallClock));
    }

    void start() {
        thread.start();
    }

    private void superviseReplica() {
        do {
            try {
                runStep();
            } catch (IOException | RuntimeException e) {
                handleFailure(e);
            }
        } while (!Uninterruptibles.awaitUninterruptibly(stopSignal, POLL_INTERVAL));
    }

    private void runStep() throws IOException {
        NodeIdentity identity = directory.findIdentity();
        if (identity == null) {
            StoreJoin.Store store = StoreJoin.selectStore(options, monitor.fetchAllStates(getPeerState()), overridden);
            if (store != null) {
                directory.joinStore(store);
            } else if (emptyDiskLogLimiter.tryAcquire()) {
                LOG.info("Not ready, because {}", EMPTY_DISK_DETAIL);
            }
            return;
        }
        if (directory.getInitialDiskIds().isEmpty()
                && !monitor.getInitialDiskIds().isEmpty()) {
            directory.joinStore(StoreJoin.Store.of(monitor.getInitialDiskIds()));
        }
        if (replica == null && (failure == null || System.nanoTime() - lastTransitionNanos > REOPEN_DELAY.toNanos())) {
            openReplica(identity);
        }
        RaftReplica current = replica;
        if (current != null) {
            current.maintainReplica(isLowOnSpace());
            if (current.getReadIndexes().findReadIndex() != null) {
                directory.finishCreation();
            }
        }
        monitor.startRound(identity, this::getPeerState, current);
    }

    private void openReplica(NodeIdentity identity) throws IOException {
        Files.createDirectories(options.dataDirectory());
        if (isDiskFull()) {
            failure =
                    "the disk has %d free bytes, expected at least %d".formatted(freeBytes.getAsLong(), MIN_FREE_BYTES);
            return;
        }
        if (overridden && lacksAppliedEntries) {
            AppliedIndexFile.resetIndex(directory.getRaftDirectory());
            failureCount = 0;
        }
        if ((hasDiverged || failureCount >= FAILURES_BEFORE_DISCARD)
                && (overridden || monitor.hasConfirmedLeaderSince(lastTransitionNanos))) {
            LOG.warn("Deleting this replica to copy it from the leader, because {}", failure);
            directory.discardReplica();
            failureCount = 0;
            hasDiverged = false;
        }
        if (hasDiverged) {
            return;
        }
        failure = null;
        lastTransitionNanos = System.nanoTime();
        RaftReplica opened = new RaftReplica(
                options,
                identity,
                directory.isCreationPending(),
                directory.getRaftDirectory(),
                directory.getRowsDirectory(),
                peers,
                monitor,
                events);
        synchronized (this) {
            if (overridden) {
                opened.overrideGuard();
            }
            overridden = false;
            replica = opened;
        }
    }

    private void handleFailure(Exception cause) {
        if (Throwables.getRootCause(cause) instanceof OutOfMemoryError error) {
            // Only a new process has its direct memory and threads back.
            throw error;
        }
        String description = "the replica failed: " + Throwables.getRootCause(cause);
        LOG.error("Restarting, because {}", description, description.equals(loggedFailure) ? null : cause);
        loggedFailure = description;
        RaftReplica failed = replica;
        boolean wasStable = failed != null && System.nanoTime() - lastTransitionNanos > STABLE_TIME.toNanos();
        int earlierCount = wasStable ? 0 : failureCount;
        failureCount = !isDiskFull() && ReplicaFailures.indicatesDamage(cause, failed != null) ? earlierCount + 1 : 0;
        hasDiverged |= cause.getCause() instanceof DivergedReplicaException;
        lacksAppliedEntries = cause instanceof TrimfanException known && known.getCode() == Code.DATA_LOSS;
        replica = null;
        failure = description;
        events.replicaRestarts().increment();
        if (failed != null) {
            generation.incrementAndGet();
            failed.close();
        }
        lastTransitionNanos = System.nanoTime();
    }

    private boolean isLowOnSpace() {
        return freeBytes.getAsLong() < directory.getReservedBytes();
    }

    private boolean isDiskFull() {
        return freeBytes.getAsLong() < MIN_FREE_BYTES;
    }

    /** Lets this node vote without the voters that do not respond, and with an empty replica if its own is damaged. */
    synchronized void overrideGuard() {
        LOG.warn("The operator overrides the vote guard, which may lose acknowledged writes");
        RaftReplica current = replica;
        if (current != null) {
            current.overrideGuard();
            // The next leader may lack entries that the clients of this node have seen on another.
            generation.incrementAndGet();
        } else {
            overridden = true;
        }
    }

    @Nullable
    RaftReplica findReplica() {
        return replica;
    }

    long getGeneration() {
        return generation.get();
    }

    PeerPoller getMonitor() {
        return monitor;
    }

    PeerState getPeerState() {
        return handlePoll(null);
    }

    /** @param body null if this node reads its own state */
    PeerState handlePoll(byte @Nullable [] body) {
        RaftReplica current = replica;
        // A replica that fails to open may hold the only copy of a write. Reporting its log as empty would lower
        // the other voters' floors, so it reports none, and counts as down.
        NodeStatus status = getStatus();
        return new PeerState(
                status,
                directory.getDiskId(),
                directory.getInitialDiskIds(),
                current == null ? null : current.findLogState(),
                isLowOnSpace(),
                monitor.getClock().getOwnMillis(),
                ChangeRule.VERSION,
                monitor.findSilenceMs(status.leaderId()),
                directory.isCreationPending(),
                current == null || body == null
                        ? null
                        : current.getCleanRestart().handlePoll(body));
    }

    NodeStatus getStatus() {
        RaftReplica current = replica;
        if (current != null) {
            return current.getStatus(monitor.getMembersOfOtherShards(), monitor.findSpaceShortage());
        }
        NodeIdentity identity = directory.findIdentity();
        String detail =
                Objects.requireNonNullElse(failure, identity != null ? PeerState.LOADING_DETAIL : EMPTY_DISK_DETAIL);
        return new NodeStatus(
                identity == null ? null : identity.storeId(),
                options.self().id(),
                options.self().shard(),
                options.getShardCount(),
                RaftRole.STARTING,
                false,
                false,
                false,
                null,
                0,
                -1,
                null,
                detail,
                options.initialVoters(),
                options.zone(),
                null);
    }

    @Override
    public void close() {
        stopSignal.countDown();
        Uninterruptibles.joinUninterruptibly(thread);
        RaftReplica current = replica;
        if (current != null) {
            current.prepareStop();
            replica = null;
            current.close();
        }
    }
}
