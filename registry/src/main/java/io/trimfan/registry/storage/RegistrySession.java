package io.trimfan.registry.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.node.Credentials;
import io.trimfan.node.TlsFiles;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryNTimes;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ConnectStringParser;
import org.apache.zookeeper.client.ZKClientConfig;
import org.jspecify.annotations.Nullable;

/** A thread-safe connection to the registry that replaces its session when it expires. */
public final class RegistrySession implements AutoCloseable {
    /** After this long without contact, a node's ephemeral record disappears. */
    public static final Duration SESSION_TIMEOUT = Duration.ofSeconds(10);

    /** Covers a leader election, and one connection attempt to an unresponsive member. */
    static final Duration RETRY_TIMEOUT = Duration.ofSeconds(6);

    static final Duration DISCONNECTED_CLOSE_TIMEOUT = Duration.ofMillis(100);
    static final int MAX_RETRY_DELAY_MILLIS = 40;

    private final String connectString;
    private final AccessPolicy accessPolicy;
    private final ZKClientConfig clientConfig;
    private final CuratorFramework curator;
    private final Heartbeat heartbeat;
    private final Stopwatch sessionAge;
    private final AtomicBoolean mayProbe = new AtomicBoolean(true);

    /** Connects in the background. */
    public RegistrySession(String connectString, Credentials credentials) {
        this(connectString, credentials, Ticker.systemTicker());
    }

    /** @param ageTicker measures the session's age, which ends the wait for its first connection */
    RegistrySession(String connectString, Credentials credentials, Ticker ageTicker) {
        sessionAge = Stopwatch.createStarted(ageTicker);
        checkConnectString(connectString);
        this.connectString = connectString;
        accessPolicy = new AccessPolicy(credentials);
        clientConfig = createClientConfig(credentials);
        curator = CuratorFrameworkFactory.builder()
                .connectString(connectString)
                // The members' own addresses would replace the caller's, which may be those of proxies.
                .ensembleTracker(false)
                .sessionTimeoutMs((int) SESSION_TIMEOUT.toMillis())
                .connectionTimeoutMs((int) SESSION_TIMEOUT.toMillis())
                .retryPolicy(new RetryNTimes(0, 0))
                .authorization(accessPolicy.createAuthInfo())
                .zkClientConfig(clientConfig)
                .build();
        curator.getConnectionStateListenable().addListener((_, state) -> {
            if (state.isConnected()) {
                mayProbe.set(false);
            }
        });
        curator.start();
        heartbeat = new Heartbeat(curator.getZookeeperClient());
    }

    public boolean isConnected() {
        return curator.getZookeeperClient().isConnected();
    }

    /** Whether a member has answered a request of the last few seconds. Unlike {@link #isConnected}, it is false after a pause. */
    public boolean isResponsive() {
        return heartbeat.isAnswered();
    }

    /** Calls {@code listener} with true after every connection and with false after every disconnection. */
    public void addConnectionListener(Consumer<Boolean> listener) {
        curator.getConnectionStateListenable().addListener((_, state) -> listener.accept(state.isConnected()));
    }

    /**
     * Runs {@code operation}, and again from its start after a lost connection or a conflicting write. Retrying a
     * single write would be wrong, because the first attempt may have succeeded.
     */
    @CanIgnoreReturnValue
    public <T> T runOperation(Function<Znodes, T> operation) {
        Stopwatch retryTime = Stopwatch.createUnstarted();
        while (true) {
            try {
                return operation.apply(new Znodes(getZooKeeper(), accessPolicy, null));
            } catch (ZnodeException e) {
                if (!retryTime.isRunning()) {
                    retryTime.start();
                }
                if (!isRetriable(e) || retryTime.elapsed().compareTo(RETRY_TIMEOUT) > 0) {
                    throw translateError(e);
                }
                QuorumProbe probe = tryStartProbe();
                if (probe != null && !waitForConnection(probe) && probe.isQuorumUnresponsive()) {
                    throw translateError(e);
                }
            }
            Uninterruptibles.sleepUninterruptibly(
                    Duration.ofMillis(ThreadLocalRandom.current().nextInt(MAX_RETRY_DELAY_MILLIS)));
        }
    }

    /** Runs {@code body} atomically on the latest state. It may run several times, but not after a commit whose response was lost: it would then take its own change for someone else's, or undo a later one. */
    @CanIgnoreReturnValue
    public <T> T runTransaction(Function<Transaction, T> body) {
        Map<Long, T> resultByAttemptId = new HashMap<>();
        return runOperation(znodes -> {
            Transaction transaction = new Transaction(znodes);
            if (!resultByAttemptId.isEmpty()) {
                for (long id : transaction.readCommittedIds().toArray()) {
                    if (resultByAttemptId.containsKey(id)) {
                        return resultByAttemptId.get(id);
                    }
                }
            }
            try {
                T result = body.apply(transaction);
                resultByAttemptId.put(transaction.getId(), result);
                if (transaction.tryCommit()) {
                    return result;
                }
            } catch (TrimfanException e) {
                // Otherwise the error may come from reads on both sides of another transaction.
                if (transaction.isCurrent()) {
                    throw e;
                }
            }
            throw new ZnodeException(new KeeperException.BadVersionException(RegistryPaths.BASE));
        });
    }

    /** Waits only for a member that is connected. Otherwise ZooKeeper would first wait out a connection attempt. */
    @Override
    public void close() {
        heartbeat.close();
        Duration timeout = isConnected() ? Heartbeat.RESPONSE_TIMEOUT : DISCONNECTED_CLOSE_TIMEOUT;
        Uninterruptibles.joinUninterruptibly(
                Thread.ofPlatform().name("registry-close").daemon().start(curator::close), timeout);
    }

    /** Only a session that has never connected probes, and only once, so running nodes add no load in an outage. */
    private @Nullable QuorumProbe tryStartProbe() {
        return !isConnected() && mayProbe.getAndSet(false) ? new QuorumProbe(connectString, clientConfig) : null;
    }

    /**
     * Returns false once {@code probe} has ended and the session is {@link #RETRY_TIMEOUT} old. An operation would not end before
     * the connection attempt that it has met.
     */
    private boolean waitForConnection(QuorumProbe probe) {
        while (!isConnected()) {
            if (probe.isDone() && sessionAge.elapsed().compareTo(RETRY_TIMEOUT) > 0) {
                return false;
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(MAX_RETRY_DELAY_MILLIS));
        }
        return true;
    }

    private ZooKeeper getZooKeeper() {
        try {
            return curator.getZookeeperClient().getZooKeeper();
        } catch (Exception e) {
            throw new TrimfanException(
                    Code.UNAVAILABLE, e, "cannot connect to the registry at %s: %s", connectString, e);
        }
    }

    private static boolean isRetriable(ZnodeException error) {
        return switch (error.getCode()) {
            case CONNECTIONLOSS, SESSIONEXPIRED, SESSIONMOVED, BADVERSION, NODEEXISTS, NONODE -> true;
            default -> false;
        };
    }

    private TrimfanException translateError(ZnodeException error) {
        return switch (error.getCode()) {
            case CONNECTIONLOSS, SESSIONEXPIRED ->
                new TrimfanException(
                        Code.UNAVAILABLE,
                        error,
                        "the registry at %s is unavailable: it is unreachable, has no quorum, or has other TLS settings",
                        connectString);
            case AUTHFAILED, SESSIONCLOSEDREQUIRESASLAUTH ->
                new TrimfanException(
                        Code.UNAUTHENTICATED,
                        error,
                        "the registry at %s requires a valid node or admin token",
                        connectString);
            case QUOTAEXCEEDED ->
                new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        error,
                        "the registry at %s is at its limit of registrations; delete obsolete ones, see docs/registry.md",
                        connectString);
            case NOAUTH ->
                new TrimfanException(
                        Code.PERMISSION_DENIED,
                        error,
                        "the registry at %s denied access: reads require the node token and changes the admin token",
                        connectString);
            default ->
                new TrimfanException(
                        Code.UNAVAILABLE,
                        error,
                        "a request to the registry at %s failed: %s",
                        connectString,
                        error.getMessage());
        };
    }

    private static void checkConnectString(String connectString) {
        try {
            checkArgument(
                    !new ConnectStringParser(connectString).getServerAddresses().isEmpty());
        } catch (IllegalArgumentException e) {
            throw new TrimfanException(
                    Code.INVALID_ARGUMENT,
                    e,
                    "registry address '%s' is invalid, expected HOST:PORT,...[/CHROOT]",
                    connectString);
        }
    }

    private static ZKClientConfig createClientConfig(Credentials credentials) {
        ZKClientConfig config = new ZKClientConfig();
        config.setProperty(ZKClientConfig.JUTE_MAXBUFFER, Integer.toString(Znodes.MAX_RESPONSE_SIZE));
        TlsFiles tls = credentials.getTls();
        if (tls != null) {
            config.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
            config.setProperty(ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, ClientCnxnSocketNetty.class.getName());
            config.setProperty(
                    "zookeeper.ssl.trustStore.location", tls.caCertificate().toString());
            config.setProperty("zookeeper.ssl.trustStore.type", "PEM");
        }
        return config;
    }
}
