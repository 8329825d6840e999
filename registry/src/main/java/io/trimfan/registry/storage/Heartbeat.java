package io.trimfan.registry.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.apache.curator.CuratorZookeeperClient;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.ZooKeeper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a session off an unresponsive member well before it expires.
 *
 * <p>ZooKeeper's client pings after a third of the session timeout, and reconnects after two more thirds of silence. A
 * follower that stops between answering a ping and reporting it to the leader therefore expires the session. Here the
 * leader's last contact is at most 0.75 s older than the last response, and the client reconnects at most 5.5 s after
 * that response, including ZooKeeper's random delay of 1 s. That leaves 3.75 s of the session's 10 s.
 */
final class Heartbeat implements AutoCloseable {
    /** The members allow each other the same time. */
    static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(4);

    private static final Logger LOGGER = LoggerFactory.getLogger(Heartbeat.class);
    private static final Duration INTERVAL = Duration.ofMillis(500);

    private final CuratorZookeeperClient client;
    private final Thread thread;
    private volatile long answeredNanos = System.nanoTime();

    Heartbeat(CuratorZookeeperClient client) {
        this.client = client;
        thread = Thread.ofPlatform().name("registry-heartbeat").daemon().start(this::runLoop);
    }

    /** Whether a member has lately answered. After a pause of this process, the client takes a moment to notice its lost connection. */
    boolean isAnswered() {
        return System.nanoTime() - answeredNanos
                < RESPONSE_TIMEOUT.plus(INTERVAL).toNanos();
    }

    private void runLoop() {
        while (!Thread.currentThread().isInterrupted()) {
            try {
                Thread.sleep(INTERVAL);
                if (client.isConnected()) {
                    checkConnection(client.getZooKeeper());
                }
            } catch (InterruptedException _) {
                return;
            } catch (Exception e) {
                LOGGER.debug("A registry heartbeat failed", e);
            }
        }
    }

    private void checkConnection(ZooKeeper zooKeeper) throws Exception {
        if (!sendRead(zooKeeper).await(RESPONSE_TIMEOUT.toMillis(), MILLISECONDS) && client.isConnected()) {
            LOGGER.warn(
                    "Reconnecting, because a registry member has not answered in {} s", RESPONSE_TIMEOUT.toSeconds());
            zooKeeper.getTestable().closeSocket();
            // The client's I/O thread notices the closed socket only when it has a request to send.
            sendRead(zooKeeper);
        }
    }

    /** Returns a latch that opens at any outcome, including the loss of the connection. */
    private CountDownLatch sendRead(ZooKeeper zooKeeper) {
        CountDownLatch completion = new CountDownLatch(1);
        long sentNanos = System.nanoTime();
        zooKeeper.exists(
                RegistryPaths.BASE,
                false,
                (code, _, _, _) -> {
                    if (code == Code.OK.intValue() || code == Code.NONODE.intValue()) {
                        answeredNanos = sentNanos;
                    }
                    completion.countDown();
                },
                null);
        return completion;
    }

    @Override
    public void close() {
        thread.interrupt();
    }
}
