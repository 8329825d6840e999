package io.trimfan.publisher;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Maps;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.trimfan.publisher.replica.ReplicaConsumer;
import io.trimfan.publisher.replica.ReplicaSourceSelector;
import io.trimfan.publisher.residency.ResidentSet;
import io.trimfan.publisher.serving.StreamServer;
import io.trimfan.publisher.source.CandidateStore;
import io.trimfan.publisher.source.FeedLog;
import io.trimfan.publisher.source.OrdinalRecovery;
import io.trimfan.publisher.source.SourceContext;
import io.trimfan.publisher.source.StoreFeed;
import io.trimfan.publisher.source.StoreFollower;
import io.trimfan.publisher.table.PublishedRowTable;
import io.trimfan.publisher.table.RowState;
import io.trimfan.stream.subscriber.PublisherDirectory;
import io.trimfan.stream.subscriber.Subscriber;
import io.trimfan.stream.wire.EpochHistory;
import io.trimfan.stream.wire.PublisherStatus;
import io.trimfan.transport.Connector;
import io.trimfan.transport.LinkListener;
import io.trimfan.transport.Scheduler;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A publisher without threads, clocks or sockets of its own. It is either active and follows the store, or a standby and follows the
 * active one. Both serve subscribers. Its public methods are thread-safe.
 */
public final class PublisherEngine {
    private static final Logger logger = LoggerFactory.getLogger(PublisherEngine.class);

    /** Less than a silent peer takes to be replaced, so a standby that is cut off from everything notices its feed first. */
    private static final long MAX_FEED_AGE_NANOS = MILLISECONDS.toNanos(1250);

    /** Subscribers leave a standby whose proofs are all older. */
    private static final long MAX_STANDBY_AGE_NANOS = MILLISECONDS.toNanos(1400);

    /** This lag makes a standby replace an active publisher that still answers. */
    private static final long MAX_PROOF_LAG_NANOS = SECONDS.toNanos(3);

    private final Scheduler scheduler;
    private final SplittableRandom random;
    private final long instanceId;
    private final Consumer<RuntimeException> failureHandler;
    private final PublishedRowTable table = new PublishedRowTable();
    private final ResidentSet residentSet;
    private final SourceContext source;
    private final StreamServer server;
    private final PublisherDirectory directory;
    private final ReplicaConsumer replica;
    private final Subscriber subscriber;
    private final ReplicaSourceSelector loadSources;
    private final OrdinalRecovery recovery;
    private final Election election = new Election();

    /** Null on a standby. */
    private @Nullable StoreFollower follower;

    private boolean failed;
    private volatile boolean loaded;

    /**
     * {@code connector} runs on the thread of {@code scheduler}. {@code failureHandler} gets the failure after which the publisher
     * has stopped, as when the active publisher's rows do not fit.
     */
    public PublisherEngine(
            PublisherSettings settings,
            Scheduler scheduler,
            Connector connector,
            CandidateStore store,
            MeterRegistry meterRegistry,
            Consumer<RuntimeException> failureHandler) {
        this.scheduler = scheduler;
        this.failureHandler = failureHandler;
        random = new SplittableRandom(settings.seed());
        instanceId = random.nextLong();
        residentSet = new ResidentSet(table, settings.limits(), instanceId, meterRegistry);
        source = new SourceContext(
                scheduler,
                store,
                new StoreFeed(scheduler, store.getShardCount()),
                table,
                settings.limits(),
                residentSet,
                meterRegistry.counter("trimfan.publisher.fetch.rows"),
                meterRegistry.counter("trimfan.publisher.comparisons"),
                this::publishChange,
                this::stopAfterFailure);
        loadSources = new ReplicaSourceSelector(instanceId);
        recovery = new OrdinalRecovery(source, () -> startEpoch(true));
        server = new StreamServer(
                table,
                settings.credentials(),
                settings.senders(),
                new PublisherStatus(instanceId, false, false, false, EpochHistory.EMPTY, ""),
                residentSet,
                (root, keys) -> scheduler.execute(() -> recovery.handleKeys(root, keys)),
                meterRegistry);
        directory =
                new PublisherDirectory(connector, settings.credentials(), settings.nodeId(), true, this::followPeers);
        replica = new ReplicaConsumer(
                table,
                settings.limits(),
                store.getShardCount(),
                scheduler::getNanoTime,
                this::publishChange,
                server::notifyReplicaLoads,
                this::stopAfterFailure);
        subscriber = new Subscriber(directory, replica, store.getIdentity()::hasSameRows, scheduler::getNanoTime);
        registerGauges(meterRegistry);
    }

    /** Subscribes to the store's feed, or throws if it has none. */
    public void start() {
        source.store().subscribe(source.feed());
        scheduler.execute(this::handleTick);
    }

    /** Names the cluster, or none by an empty {@code clusterId}, and the addresses of its publishers, which may include this one. */
    public void setPeers(String clusterId, List<String> addresses) {
        scheduler.execute(() -> {
            if (!clusterId.isEmpty()) {
                directory.setClusterId(clusterId);
                server.setClusterId(clusterId);
            }
            directory.setAddresses(addresses);
            directory.openConnections();
        });
    }

    /** Returns the listener of one accepted connection, which may run on any thread. */
    public LinkListener createListener() {
        return server.createListener();
    }

    /** Whether it has had a whole table. */
    public boolean isLoaded() {
        return loaded;
    }

    public PublisherStatus getStatus() {
        return server.getStatus();
    }

    private void handleTick() {
        if (failed) {
            return;
        }
        scheduler.schedule(PublisherDirectory.TICK_NANOS, this::handleTick);
        directory.handleTick();
        residentSet.handleTick(follower == null ? directory.findResidentSet() : null);
        List<FeedLog> logs = source.feed().getLogs();
        long[] provenNanos = table.getProvenNanos();
        for (int shard = 0; shard < logs.size(); shard++) {
            logs.get(shard).trimChanges(provenNanos == null ? scheduler.getNanoTime() : provenNanos[shard]);
        }
        if (follower == null) {
            logs.forEach(FeedLog::skipUnreadIds);
        }
        recovery.handleTick();
        if (!isActive()) {
            subscriber.handleTick();
            if (loadSources.handleTick(replica.takeAdvance() || !replica.isLoading())) {
                followPeers();
            }
            if (isLagging() != getStatus().lagging()) {
                publishChange();
            }
            // A publisher that has just started waits for its peers' answers, because they may have the table.
            if ((loaded || !directory.hasUntriedAddress()) && shouldTakeOver()) {
                takeOver();
            }
        }
        if (follower != null) {
            follower.handleTick();
        }
    }

    private boolean isActive() {
        return follower != null || recovery.isInProgress();
    }

    private boolean isLagging() {
        if (follower != null) {
            return countRecentFeeds(MAX_PROOF_LAG_NANOS) < source.store().getShardCount();
        }
        long[] provenNanos = table.getProvenNanos();
        long nowNanos = scheduler.getNanoTime();
        return provenNanos != null
                && LongStream.of(provenNanos).allMatch(nanos -> nowNanos - nanos > MAX_STANDBY_AGE_NANOS);
    }

    private long countRecentFeeds(long maxAgeNanos) {
        return source.feed().getLogs().stream()
                .filter(log -> log.hasProof() && scheduler.getNanoTime() - log.getEndNanos() < maxAgeNanos)
                .count();
    }

    private boolean shouldTakeOver() {
        List<PublisherStatus> peers = listPeers();
        long recentFeedCount = countRecentFeeds(MAX_FEED_AGE_NANOS);
        boolean hasBetterFeed = recentFeedCount == source.store().getShardCount()
                && peers.stream().anyMatch(PublisherStatus::active)
                && peers.stream().filter(PublisherStatus::active).allMatch(PublisherStatus::lagging);
        return election.shouldTakeOver(getStatus(), peers, recentFeedCount > 0, hasBetterFeed || isActiveStalled());
    }

    /** Whether this publisher could continue every shard without a comparison, and advance one of them by far. */
    private boolean isActiveStalled() {
        long[] provenNanos = table.getProvenNanos();
        if (provenNanos == null || replica.isCatchingUp()) {
            return false;
        }
        List<FeedLog> logs = source.feed().getLogs();
        List<Long> leadsNanos = IntStream.range(0, logs.size())
                .filter(shard -> logs.get(shard).isCompleteSince(provenNanos[shard]))
                .mapToObj(shard -> logs.get(shard).getEndNanos() - provenNanos[shard])
                .toList();
        return leadsNanos.size() == logs.size()
                && leadsNanos.stream().anyMatch(nanos -> nanos > MAX_PROOF_LAG_NANOS)
                && leadsNanos.stream().allMatch(nanos -> nanos > -MAX_PROOF_LAG_NANOS);
    }

    private void takeOver() {
        subscriber.setAddress(null);
        if (recovery.tryStart()) {
            publishChange();
        } else {
            startEpoch(false);
        }
    }

    private void startEpoch(boolean isRecovered) {
        int epochNumber = 1
                + Stream.concat(
                                Stream.of(table.getReplication().getHistory()),
                                listPeers().stream().map(PublisherStatus::history))
                        .mapToInt(history -> history.selectLatest().number())
                        .max()
                        .orElse(0);
        logger.info("Following the feature store in epoch {}, from batch {}", epochNumber, table.getBatch());
        try {
            table.applyChange(() -> follower = new StoreFollower(source, epochNumber, random.nextLong(), isRecovered));
            publishChange();
        } catch (RuntimeException e) {
            stopAfterFailure(e);
        }
    }

    private void followPeers() {
        if (failed) {
            return;
        }
        server.setClusterId(directory.getClusterId());
        if (isActive() && Election.shouldResign(getStatus(), listPeers())) {
            logger.info("Becoming a standby, because another publisher has a later epoch or a whole table");
            resign();
            publishChange();
        }
        subscriber.setAddress(isActive() ? null : selectSourceAddress());
    }

    private @Nullable String selectSourceAddress() {
        return replica.isLoading()
                ? loadSources.selectAddress(Maps.filterValues(
                        directory.copyReachableStatuses(), status -> status.instanceId() != instanceId))
                : directory.selectActiveAddress(instanceId);
    }

    private void resign() {
        recovery.cancel();
        if (follower != null) {
            follower.stopFollowing();
            follower = null;
        }
    }

    private List<PublisherStatus> listPeers() {
        return directory.listStatuses().stream()
                .filter(status -> status.instanceId() != instanceId)
                .toList();
    }

    private void publishChange() {
        if (failed) {
            table.applyChange(() -> table.setProvenNanos(null));
        }
        boolean ready = table.getProvenNanos() != null;
        if (ready && !loaded) {
            loaded = true;
            logger.info(
                    "Loaded {} candidates into {} MiB",
                    table.getRowCount(RowState.CURRENT),
                    table.getByteCount() >> 20);
        }
        server.setResidentSet(residentSet.getStatus());
        server.publishChange(new PublisherStatus(
                instanceId,
                isActive(),
                ready,
                isLagging(),
                table.getReplication().getHistory(),
                source.store().getIdentity().getStoreId()));
    }

    private void stopAfterFailure(RuntimeException failure) {
        if (failed) {
            return;
        }
        failed = true;
        resign();
        subscriber.setAddress(null);
        directory.closeConnections();
        publishChange();
        failureHandler.accept(failure);
    }

    /** The gauges read the table without its lock, so they may be slightly out of date. */
    private void registerGauges(MeterRegistry meterRegistry) {
        Gauge.builder("trimfan.publisher.active", () -> getStatus().active() ? 1 : 0)
                .register(meterRegistry);
        Gauge.builder(
                        "trimfan.publisher.epoch",
                        () -> getStatus().history().selectLatest().number())
                .register(meterRegistry);
        Gauge.builder("trimfan.publisher.table.bytes", table::getByteCount).register(meterRegistry);
        Gauge.builder("trimfan.publisher.table.limit.bytes", source.limits()::maxBytes)
                .register(meterRegistry);
        for (RowState state : List.of(RowState.CURRENT, RowState.STALE, RowState.SUPERSEDED)) {
            Gauge.builder("trimfan.publisher.rows", () -> table.getRowCount(state))
                    .tag("state", state.name().toLowerCase(Locale.ROOT))
                    .register(meterRegistry);
        }
        Gauge.builder("trimfan.publisher.proof.age.seconds", this::computeProofAgeSeconds)
                .register(meterRegistry);
    }

    private double computeProofAgeSeconds() {
        long[] provenNanos = table.getProvenNanos();
        long nowNanos = scheduler.getNanoTime();
        return provenNanos == null
                ? Double.NaN
                : LongStream.of(provenNanos)
                                .map(nanos -> nowNanos - nanos)
                                .max()
                                .orElse(0)
                        / 1e9;
    }
}
