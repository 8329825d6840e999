package io.trimfan.root;

import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.TrimfanException;
import io.trimfan.registry.storage.CommitReports;
import io.trimfan.registry.storage.RegistrySession;
import io.trimfan.store.backend.CommitTracker;
import io.trimfan.store.backend.CommitTracker.Position;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the latest commit of a Valkey or Redis store in the registry, so that a loss is noticed even if no process outlives it.
 * No write waits for a report. See journal/bugs/record-18-loss-without-a-running-root.md.
 */
public final class CommitWitness implements AutoCloseable {
    private static final Logger logger = LoggerFactory.getLogger(CommitWitness.class);
    private static final Duration REPORT_INTERVAL = Duration.ofMillis(250);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);

    private final RegistrySession session;
    private final CommitTracker tracker;
    private final String storeName;
    private final CountDownLatch closeLatch = new CountDownLatch(1);
    private final Thread thread;
    private volatile Position reportedPosition = Position.NONE;
    private boolean isFailing;
    private ServerState comparedState;

    /** Other processes may have recorded commits that this one has not seen, and that the server lacks after a change of this. */
    private record ServerState(long generation, long epoch) {}

    private CommitWitness(RegistrySession session, CommitTracker tracker, String storeName, ServerState comparedState) {
        this.comparedState = comparedState;
        this.session = session;
        this.tracker = tracker;
        this.storeName = storeName;
        // A restored registry has no report.
        session.addConnectionListener(_ -> reportedPosition = Position.NONE);
        thread = Thread.ofPlatform().name("commit-witness").daemon().start(this::runReports);
    }

    /** Blocks until the store has been compared with the registry's report. Throws if the registry cannot be read. */
    public static CommitWitness start(RegistrySession session, CommitTracker tracker) {
        return start(session, tracker, tracker.getStoreName());
    }

    /** Uses the report of {@code storeName}, for a tracker that reaches that store under another host name. */
    public static CommitWitness start(RegistrySession session, CommitTracker tracker, String storeName) {
        ServerState state = new ServerState(
                tracker.getGeneration(), tracker.getLatestPosition().epoch());
        findRecordedPosition(session, storeName).ifPresent(tracker::requirePosition);
        tracker.setPositionSource(
                () -> session.isConnected() ? findRecordedPosition(session, storeName) : Optional.empty());
        tracker.enableSweeps();
        return new CommitWitness(session, tracker, storeName, state);
    }

    /** Blocks. Throws if the registry cannot be read. */
    public static Optional<Position> findRecordedPosition(RegistrySession session, String storeName) {
        return session.runOperation(znodes -> CommitReports.findReport(znodes, storeName))
                .map(report -> new Position(report.epoch(), report.commitCount()));
    }

    private void runReports() {
        for (boolean isClosed = false; !isClosed; ) {
            isClosed = Uninterruptibles.awaitUninterruptibly(closeLatch, REPORT_INTERVAL);
            try {
                reportPosition();
                isFailing = false;
            } catch (TrimfanException e) {
                if (!isFailing) {
                    logger.warn("Cannot record the feature store's latest commit in the registry: {}", e.getMessage());
                }
                isFailing = true;
            } catch (CancellationException _) {
                return;
            }
        }
    }

    /** Returns the latest position, after the server that has it was compared with the registry's report. */
    private Position getComparedPosition() {
        while (true) {
            Position position = tracker.getLatestPosition();
            ServerState state = new ServerState(tracker.getGeneration(), position.epoch());
            if (state.equals(comparedState)) {
                return position;
            }
            findRecordedPosition(session, storeName).ifPresent(tracker::requirePosition);
            comparedState = state;
        }
    }

    private void reportPosition() {
        if (!session.isConnected()) {
            return;
        }
        Position position = getComparedPosition();
        if (position.compareTo(reportedPosition) > 0) {
            // A power loss must not take the server back before the report.
            tracker.awaitDurability();
            CommitReports.Report report = new CommitReports.Report(position.epoch(), position.commitCount());
            session.runOperation(znodes -> CommitReports.advanceReport(znodes, storeName, report));
            reportedPosition = position;
        }
    }

    /** Makes a last report, unless the registry is slow. */
    @Override
    public void close() {
        closeLatch.countDown();
        Uninterruptibles.joinUninterruptibly(thread, STOP_TIMEOUT);
        thread.interrupt();
    }
}
