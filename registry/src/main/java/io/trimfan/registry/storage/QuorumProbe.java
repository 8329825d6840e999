package io.trimfan.registry.storage;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.client.ConnectStringParser;
import org.apache.zookeeper.client.FourLetterWordMain;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.common.X509Exception.SSLContextException;

/** Asks all members for their status at once. ZooKeeper's client tries one at a time, so each unresponsive one costs it 3.3 s. */
final class QuorumProbe {
    static final int TIMEOUT_MILLIS = 3000;

    private enum Status {
        UNRESPONSIVE,
        DOWN,
        NOT_SERVING,
        /** Also any outcome that does not show the contrary, such as an ensemble that refuses the command. */
        MAY_SERVE
    }

    private final List<CompletableFuture<Status>> statuses;

    /** Starts the probe in the background. */
    QuorumProbe(String connectString, ZKClientConfig config) {
        statuses = new ConnectStringParser(connectString)
                .getServerAddresses().stream()
                        // The library applies no timeout to a TLS handshake.
                        .map(address -> CompletableFuture.supplyAsync(
                                        () -> fetchStatus(address, config), Thread.ofVirtual()::start)
                                .completeOnTimeout(Status.UNRESPONSIVE, TIMEOUT_MILLIS, MILLISECONDS))
                        .toList();
    }

    boolean isDone() {
        return statuses.stream().allMatch(CompletableFuture::isDone);
    }

    /** Whether most members are unresponsive or down, not all of those are down, and the others do not serve. Blocks until the probe has ended. */
    boolean isQuorumUnresponsive() {
        List<Status> results = statuses.stream().map(CompletableFuture::join).toList();
        int unresponsiveCount = Collections.frequency(results, Status.UNRESPONSIVE);
        return unresponsiveCount > 0
                && 2 * (unresponsiveCount + Collections.frequency(results, Status.DOWN)) > results.size()
                && !results.contains(Status.MAY_SERVE);
    }

    private static Status fetchStatus(InetSocketAddress address, ZKClientConfig config) {
        try {
            String response = FourLetterWordMain.send4LetterWord(
                    address.getHostString(), address.getPort(), "srvr", config, TIMEOUT_MILLIS);
            return response.contains("not currently serving") ? Status.NOT_SERVING : Status.MAY_SERVE;
        } catch (IOException | SSLContextException e) {
            if (e.getCause() instanceof SocketTimeoutException) {
                return Status.UNRESPONSIVE;
            }
            return e instanceof ConnectException ? Status.DOWN : Status.MAY_SERVE;
        }
    }
}
