package io.trimfan.root.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.root.scoring.RootStatus.Health;
import io.trimfan.root.scoring.RootStatus.ReplicaStatus;
import io.trimfan.transport.LeafIdentity;
import io.trimfan.transport.Message.Announcement;
import java.net.SocketException;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One leaf as a worker sees it: keeps a connection open while the leaf is in the root's subset. */
final class Replica {
    private static final long MIN_RECONNECT_DELAY_NANOS = MILLISECONDS.toNanos(20);
    /** Short enough that a restarted leaf gets traffic within a second of its readiness. */
    private static final long MAX_RECONNECT_DELAY_NANOS = MILLISECONDS.toNanos(500);

    private static final long UNRESPONSIVE_NANOS = MILLISECONDS.toNanos(1000);

    /** A lost zone silences a third of all roots' connections at once. Closing and reopening them in one round would stall the workers. */
    private static final long MAX_CLOSE_DELAY_NANOS = MILLISECONDS.toNanos(1000);

    private static final Logger logger = LoggerFactory.getLogger(Replica.class);

    private final WorkerContext context;
    private final LeafEndpoint endpoint;
    private final long closeDelayNanos;
    private @Nullable LeafConnection connection;
    private long reconnectDelayNanos = MIN_RECONNECT_DELAY_NANOS;
    private long closeNanos;
    private long jitteredDelayNanos;
    private boolean failing;
    private @Nullable String loggedError;

    // As of the last maintenance. Another thread may read a mix of two rounds, which only the status page shows.
    private volatile Health maintainedHealth = Health.STANDBY;
    private volatile @Nullable Announcement maintainedVersion;
    private volatile @Nullable Announcement maintainedStandby;

    Replica(WorkerContext context, LeafEndpoint endpoint) {
        this.context = context;
        this.endpoint = endpoint;
        closeDelayNanos = new SplittableRandom(endpoint.leafId().hashCode()).nextLong(MAX_CLOSE_DELAY_NANOS);
        closeNanos = context.scheduler().getNanoTime();
    }

    LeafEndpoint getEndpoint() {
        return endpoint;
    }

    @Nullable
    LeafConnection getConnection() {
        return connection;
    }

    /** Returns null unless the leaf accepts requests. */
    @Nullable
    LeafConnection getServingConnection() {
        return connection == null || connection.getAnnouncement() == null ? null : connection;
    }

    /** Returns the health as of the last {@link #maintainConnection}. */
    Health getMaintainedHealth() {
        return maintainedHealth;
    }

    Health getHealth(long nowNanos) {
        return connection == null ? Health.DISCONNECTED : connection.getHealth(nowNanos);
    }

    /** Whether a connection is being opened to a leaf that is not known to be down. */
    boolean isConnecting(long nowNanos) {
        return connection != null && !failing && getHealth(nowNanos) == Health.DISCONNECTED;
    }

    /**
     * Opens and checks the connection if it is {@code required}, and otherwise closes it once it is idle.
     *
     * @param delayFactor multiplies the delay before a reconnection
     */
    void maintainConnection(boolean required, int delayFactor, long nowNanos) {
        if (connection == null) {
            if (required && nowNanos - closeNanos >= delayFactor * jitteredDelayNanos) {
                LeafIdentity identity =
                        new LeafIdentity(context.view().getClusterId(), endpoint.partition(), endpoint.leafId());
                connection = new LeafConnection(context, identity, this::handleClose);
                context.connector().connect(endpoint.address(), connection);
            }
        } else if (required || connection.getPendingCount() > 0) {
            connection.checkLiveness(nowNanos, closeDelayNanos);
        } else {
            connection.close(null);
            failing = false;
        }
        Health health = getHealth(nowNanos);
        if (health != Health.DISCONNECTED) {
            failing = false;
            reconnectDelayNanos = MIN_RECONNECT_DELAY_NANOS;
        }
        maintainedHealth = required ? getReportedHealth(health, nowNanos) : Health.STANDBY;
        maintainedVersion = connection == null ? null : connection.getAnnouncement();
        maintainedStandby = connection == null ? null : connection.getStandbyVersion();
    }

    /** Routing needs no such state, because it ejects a silent leaf at once. */
    private Health getReportedHealth(Health health, long nowNanos) {
        boolean isUnresponsive = connection != null
                && health != Health.DISCONNECTED
                && connection.getMonitor().getSilenceNanos(nowNanos) > UNRESPONSIVE_NANOS;
        return isUnresponsive ? Health.UNRESPONSIVE : health;
    }

    private void handleClose(@Nullable Throwable cause) {
        // Unreachable leaves show in the status and the metrics. Every worker logging each retry would bury the rest.
        if (cause != null
                && !(cause instanceof SocketException)
                && !cause.toString().equals(loggedError)) {
            loggedError = cause.toString();
            logger.warn(
                    "Closed the connection to leaf {} at {}: {}", endpoint.leafId(), endpoint.address(), loggedError);
        }
        connection = null;
        failing = true;
        closeNanos = context.scheduler().getNanoTime();
        jitteredDelayNanos = context.random().nextLong(reconnectDelayNanos / 2, reconnectDelayNanos);
        reconnectDelayNanos = Math.min(2 * reconnectDelayNanos, MAX_RECONNECT_DELAY_NANOS);
    }

    /** Returns the status as of the last {@link #maintainConnection}. Thread-safe. */
    ReplicaStatus createStatus() {
        Health health = maintainedHealth;
        Announcement announcement = maintainedVersion;
        if (announcement == null) {
            return new ReplicaStatus(endpoint.leafId(), endpoint.address(), health, null, null, null, 0, Map.of());
        }
        Signature signature = announcement.signature();
        Announcement standby = maintainedStandby;
        Map<String, Signature> signatures = standby != null
                        && standby.model().equals(announcement.model())
                        && !standby.version().equals(announcement.version())
                ? Map.of(announcement.version(), signature, standby.version(), standby.signature())
                : Map.of(announcement.version(), signature);
        return new ReplicaStatus(
                endpoint.leafId(),
                endpoint.address(),
                health,
                announcement.model(),
                announcement.version(),
                signature.getId(),
                signature.getFeatures().size(),
                signatures);
    }
}
