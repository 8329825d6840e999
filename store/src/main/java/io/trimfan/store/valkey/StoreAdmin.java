package io.trimfan.store.valkey;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static io.trimfan.store.backend.StoreFutures.awaitSuccess;

import com.google.common.net.HostAndPort;
import io.trimfan.store.backend.ShardState;
import io.trimfan.store.backend.StoreUri;
import java.util.List;

/** An operator's decisions about a Valkey or Redis store. All methods block. */
public final class StoreAdmin implements AutoCloseable {
    private final ValkeyNode node;

    private StoreAdmin(ValkeyNode node) {
        this.node = node;
    }

    public static StoreAdmin open(String uri) {
        if (!uri.matches("(valkey|redis).*") || !(StoreUri.parse(uri) instanceof StoreUri.Valkey valkey)) {
            throw invalidArgument("this command is for a feature store in Valkey or Redis");
        }
        return new StoreAdmin(ValkeyNode.open(valkey));
    }

    public List<ShardState> fetchShardStates() {
        awaitSuccess(node.getMonitor().requestPoll(), ReadLimiter.TIMEOUT);
        return List.of(node.getState());
    }

    /** Declares the present rows of a regressed server current, and returns its address if it was regressed. */
    public List<HostAndPort> acceptRestore() {
        ValkeyConnection connection = awaitResult(node.getControlConnection());
        long lostEpoch = node.getHistory().compareWithServer(connection).lostEpoch();
        if (lostEpoch == 0) {
            return List.of();
        }
        awaitResult(CommitHistory.recordCommit(connection, awaitResult(connection.fetchInfo()), 0, lostEpoch));
        return List.of(node.getAddress());
    }

    /** Makes writes stop waiting for replicas that are no longer connected. */
    public void forgetReplicas() {
        ValkeyConnection connection = awaitResult(node.getControlConnection());
        awaitResult(KnownReplicas.forgetReplicas(connection));
        if (awaitResult(connection.getCommands().exists(ValkeyKeys.FENCE)) == 0) {
            awaitResult(CommitHistory.setReplicaCount(connection, 0));
        }
    }

    @Override
    public void close() {
        node.close();
    }
}
