package io.trimfan.store.valkey;

import static io.trimfan.store.backend.StoreFutures.awaitResult;

import io.lettuce.core.KeyScanCursor;
import io.lettuce.core.ScanArgs;
import io.lettuce.core.ScanCursor;
import io.lettuce.core.ScriptOutputType;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.backend.IdPage;
import io.trimfan.store.backend.MoveAccess;
import io.trimfan.store.backend.ShardState;
import io.trimfan.store.feed.FeedSource;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A Valkey or Redis primary as the source of a move. Every change of an entity sets or deletes its row's key, which is tracked. */
record ValkeyMoveAccess(ValkeyNode node, ValkeyWriter writer) implements MoveAccess {
    private static final int PAGE_BYTES = 1 << 20;
    private static final long TIMEOUT_SECONDS = 10;

    @Override
    public int getShardCount() {
        return 1;
    }

    @Override
    public MoveMark readMark(int shard) {
        return MoveMark.decode(runCommand(connection -> connection.getCommands().mget(ValkeyKeys.MOVE_MARK))
                .getFirst()
                .getValueOrElse(null));
    }

    @Override
    public boolean replaceMark(int shard, MoveMark expected, MoveMark next) {
        return writer.replaceMark(expected, next);
    }

    @Override
    public ChangeLog openChangeLog() {
        long generation = pollState().generation();
        Queue<EntityKey> keys = new ConcurrentLinkedQueue<>();
        AtomicBoolean hasGap = new AtomicBoolean();
        FeedSource.Subscription subscription = awaitResult(new ValkeyFeedSource(node).subscribe(new FeedSource.Sink() {
            @Override
            public void onChanges(Scope scope, long[] ids) {
                keys.addAll(EntityKey.listKeys(scope, ids));
            }

            @Override
            public void onReset() {
                hasGap.set(true);
            }
        }));
        return new ChangeLog() {
            @Override
            public boolean readChanges(Consumer<EntityKey> consumer) {
                if (!subscription.isOpen()) {
                    return false;
                }
                String runId = awaitResult(subscription.synchronize().orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS));
                ShardState state = pollState();
                if (state.generation() != generation || !runId.equals(state.runId())) {
                    hasGap.set(true);
                }
                for (EntityKey key = keys.poll(); key != null; key = keys.poll()) {
                    consumer.accept(key);
                }
                return !hasGap.get();
            }

            @Override
            public void close() {
                subscription.close();
            }
        };
    }

    private ShardState pollState() {
        var _ = awaitResult(node.getMonitor().requestPoll()).checkProven();
        return node.getState();
    }

    @Override
    public IdPage listEntityIds(Scope scope, int shard, String cursor) {
        ScanArgs arguments =
                ScanArgs.Builder.matches("trimfan:*" + scope + ":*").limit(IdPage.SIZE);
        KeyScanCursor<byte[]> page = runCommand(connection -> connection
                .getCommands()
                .scan(cursor.equals(IdPage.FIRST_CURSOR) ? ScanCursor.INITIAL : ScanCursor.of(cursor), arguments));
        return new IdPage(
                Stream.of(ValkeyKeys.getRowPrefix(scope), ValkeyKeys.getMetadataPrefix(scope))
                        .flatMapToLong(prefix -> ValkeyKeys.parseIds(page.getKeys().stream(), prefix))
                        .toArray(),
                page.isFinished() ? null : page.getCursor());
    }

    @Override
    public List<StoredEntity> readEntities(List<EntityKey> keys) {
        return ValkeyKeys.decodeValues(runCommand(connection -> EntitySizes.limitKeys(connection, keys, PAGE_BYTES)
                .thenCompose(firstKeys -> connection
                        .getCommands()
                        .<List<byte @Nullable []>>eval(
                                ValkeyRead.SCRIPT, ScriptOutputType.MULTI, ValkeyKeys.encodeEntityKeys(firstKeys)))));
    }

    private <T> T runCommand(Function<ValkeyConnection, CompletionStage<T>> command) {
        return awaitResult(node.getProvenConnection(ValkeyNode.Purpose.HEDGE).thenCompose(command));
    }
}
