package io.trimfan.store.replicated;

import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.node.Credentials;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.member.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;

/** Reads the status of single nodes. Every method blocks. */
public final class StoreStatusClient {
    private static final Duration DISCOVERY_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private StoreStatusClient() {}

    /** Also works for a node that has not joined a store. */
    public static NodeStatus fetchStatus(HostAndPort address, Credentials credentials) {
        try (NodeConnector connector = new NodeConnector(credentials)) {
            return awaitResult(fetchStatus(address, connector));
        }
    }

    private static CompletableFuture<NodeStatus> fetchStatus(HostAndPort address, NodeConnector connector) {
        return connector
                .connect(address)
                .thenApplyAsync(
                        connection -> {
                            connection.close("the status was read");
                            return connection.getStatus();
                        },
                        connector.getScheduler());
    }

    /** Returns the status of a node of the store that {@code uri} names. */
    static NodeStatus discoverStore(ReplicatedUri uri, NodeConnector connector) {
        long startNanos = System.nanoTime();
        while (true) {
            try {
                return pollSeeds(uri, connector);
            } catch (TrimfanException e) {
                if (e.getCode() != Code.UNAVAILABLE || StoreFutures.hasElapsed(startNanos, DISCOVERY_TIMEOUT)) {
                    throw e;
                }
                Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
            }
        }
    }

    /** Accepts the store of a majority of the addresses, or else the only store that any of them belongs to. */
    private static NodeStatus pollSeeds(ReplicatedUri uri, NodeConnector connector) {
        BlockingQueue<CompletableFuture<NodeStatus>> answers = new LinkedBlockingQueue<>();
        for (HostAndPort address : uri.addresses()) {
            CompletableFuture<NodeStatus> answer =
                    fetchStatus(address, connector).thenApply(status -> checkSeed(uri, address, status));
            var _ = answer.whenComplete((_, _) -> answers.add(answer));
        }
        Multiset<UUID> storeIds = HashMultiset.create();
        List<TrimfanException> failures = new ArrayList<>();
        NodeStatus status = null;
        int quorum = uri.storeId() == null ? uri.addresses().size() / 2 + 1 : 1;
        while (storeIds.size() + failures.size() < uri.addresses().size()) {
            try {
                status = awaitResult(Uninterruptibles.takeUninterruptibly(answers));
                storeIds.add(requireNonNull(status.storeId()));
                if (storeIds.count(status.storeId()) == quorum) {
                    return status;
                }
            } catch (TrimfanException e) {
                failures.add(e);
            }
        }
        if (status == null) {
            throw new TrimfanException(
                    failures.stream().anyMatch(failure -> failure.getCode() == Code.UNAVAILABLE)
                            ? Code.UNAVAILABLE
                            : failures.getFirst().getCode(),
                    "cannot open the feature store: %s",
                    failures.stream().map(Throwable::getMessage).collect(Collectors.joining("; ")));
        }
        if (storeIds.elementSet().size() > 1) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "the addresses of the feature store URI belong to the different stores %s; correct them, or add ?store_id=UUID",
                    storeIds.elementSet());
        }
        return status;
    }

    private static NodeStatus checkSeed(ReplicatedUri uri, HostAndPort address, NodeStatus status) {
        UUID storeId = status.storeId();
        if (storeId == null) {
            throw new TrimfanException(
                    Code.UNAVAILABLE, "feature store node %s has not joined a store: %s", address, status.detail());
        }
        if (uri.storeId() != null && !storeId.equals(uri.storeId())) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "feature store node %s belongs to store %s, expected %s",
                    address,
                    storeId,
                    uri.storeId());
        }
        return status;
    }
}
