package io.trimfan.store.valkey;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.store.FeatureStoreContract.createGroup;
import static io.trimfan.store.FeatureStoreContract.createWrites;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.row.Row;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.FeatureStoreContract;
import io.trimfan.store.backend.ShardState.Status;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;

/** What the tests of journal/store-safety.md on a user's own servers share. */
abstract class ValkeySafetyFixture {
    @TempDir
    Path directory;

    @AutoClose
    FeatureStore store;

    CompletableFuture<long[]> startWrite(long id) {
        return store.writeRows(CANDIDATE, createWrites(id, 1, createGroup("tags")));
    }

    @CanIgnoreReturnValue
    long writeRow(long id) {
        return awaitResult(startWrite(id))[0];
    }

    CompletableFuture<Row[]> startFetch(long id) {
        return store.fetchRows(CANDIDATE, new long[] {id});
    }

    long fetchRevision(long id) {
        return awaitResult(startFetch(id))[0].getRevision();
    }

    void waitForRevision(long id, long revision) {
        await().atMost(ValkeyServer.TIMEOUT).ignoreExceptions().until(() -> fetchRevision(id) == revision);
    }

    /** The store knows nothing of what its predecessor saw. */
    void reopenStore(String uri) {
        if (store != null) {
            store.close();
        }
        store = FeatureStore.open(uri);
    }

    /** Every fetch must fail, also before the store has noticed why. */
    void assertRegressed(long id) {
        await().atMost(ValkeyServer.TIMEOUT).until(() -> {
            assertThat(startFetch(id))
                    .failsWithin(ValkeyServer.TIMEOUT)
                    .withThrowableThat()
                    .withMessageContaining("feature store");
            return store.getShardStates().stream().anyMatch(shard -> shard.status() == Status.REGRESSED);
        });
        FeatureStoreContract.assertFailure(startFetch(id), Code.UNAVAILABLE, "lacks acknowledged writes");
    }

    static void acceptRestore(String uri) {
        try (StoreAdmin admin = StoreAdmin.open(uri)) {
            await().atMost(ValkeyServer.TIMEOUT)
                    .until(() -> admin.acceptRestore().size() == 1);
        }
    }

    /** Returns once a writer is blocked on {@code primary}'s replicas. */
    static void waitUntilWriterWaits(ValkeyServer primary, CompletableFuture<?> write) {
        await().atMost(ValkeyServer.TIMEOUT)
                .failFast(write::isDone)
                .until(() -> primary.runCommand("CLIENT LIST").matches("(?s).* flags=b [^\n]* cmd=wait .*"));
    }
}
