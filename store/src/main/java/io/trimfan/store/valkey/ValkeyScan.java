package io.trimfan.store.valkey;

import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import io.lettuce.core.RedisException;
import io.lettuce.core.ScanArgs;
import io.lettuce.core.ScanIterator;
import io.lettuce.core.ScriptOutputType;
import io.lettuce.core.cluster.api.sync.RedisAdvancedClusterCommands;
import io.lettuce.core.cluster.api.sync.RedisClusterCommands;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeBatch;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.store.backend.StoreScan;
import io.trimfan.store.backend.StoreUri;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Reads every entity of a server or of a Cluster. It has no snapshot: each entity is as of the time it is read. It lists a
 * scope's IDs first, in 8 bytes each, because SCAN may repeat a key.
 */
public final class ValkeyScan implements StoreScan {
    private static final int KEYS_PER_SCAN = 2000;
    private static final int MAX_PAGE_SIZE = 512;
    private static final int PAGE_BYTES = 1 << 20;

    private final RedisClusterCommands<byte[], byte[]> commands;
    private final UnaryOperator<List<EntityKey>> pageLimiter;
    private final Runnable endCheck;
    private final Runnable closer;
    private final Set<ByteBuffer> commitCounts;
    private final Iterator<Scope> scopes = ValkeyKeys.SCOPES.iterator();
    private Scope scope = Scope.USER;
    private long[] ids = {};
    private int offset;
    private int pageSize = 8;

    private ValkeyScan(
            RedisClusterCommands<byte[], byte[]> commands,
            UnaryOperator<List<EntityKey>> pageLimiter,
            Runnable endCheck,
            Runnable closer) {
        this.commands = commands;
        this.pageLimiter = pageLimiter;
        this.endCheck = endCheck;
        this.closer = closer;
        commitCounts = readCommitCounts();
    }

    /** The scan fails at its end if the server's rows may have changed other than by writes, as in FLUSHALL. */
    static StoreScan openServer(ValkeyNode node) {
        long generation =
                awaitResult(node.getMonitor().requestPoll()).checkProven().generation();
        ValkeyConnection connection = awaitResult(node.getProvenConnection(ValkeyNode.Purpose.HEDGE));
        return new ValkeyScan(
                connection.getChannel().sync(),
                keys -> awaitResult(EntitySizes.limitKeys(connection, keys, 2 * PAGE_BYTES)),
                () -> {
                    if (awaitResult(node.getMonitor().requestPoll())
                                    .checkProven()
                                    .generation()
                            != generation) {
                        throw new TrimfanException(
                                Code.UNAVAILABLE,
                                "the data of the feature store's server %s may have been replaced during the scan; repeat it",
                                node.getAddress());
                    }
                },
                () -> {});
    }

    /** Returns nothing if {@code uri} names a standalone server. */
    public static Optional<StoreScan> openCluster(StoreUri.Valkey uri) {
        return ClusterConnection.open(uri).map(cluster -> {
            try {
                cluster.checkComplete();
                // A script cannot measure keys of several slots.
                return new ValkeyScan(
                        cluster.getCommands(), UnaryOperator.identity(), cluster::checkComplete, cluster::close);
            } catch (RuntimeException e) {
                cluster.close();
                throw StoreFutures.translateFailure(e);
            }
        });
    }

    /** Each shard of a Cluster has its own hash of layouts. */
    @Override
    public List<GroupLayout> readLayouts() {
        try {
            return scanKeys(new String(ValkeyKeys.LAYOUTS, US_ASCII))
                    .flatMap(key -> commands.hgetall(key).entrySet().stream())
                    .filter(field -> !LayoutsFence.isFenceField(field.getKey()))
                    .map(field -> GroupLayout.parse(field.getValue()))
                    .distinct()
                    .toList();
        } catch (RedisException e) {
            throw StoreFutures.translateFailure(e);
        }
    }

    @Override
    public List<EntityChange> readEntities() {
        try {
            List<EntityChange> page = List.of();
            while (page.isEmpty() && (offset < ids.length || scopes.hasNext())) {
                if (offset < ids.length) {
                    page = readPage();
                } else {
                    scope = scopes.next();
                    ids = LongStream.concat(
                                    scanIds(ValkeyKeys.getRowPrefix(scope)),
                                    scanIds(ValkeyKeys.getMetadataPrefix(scope)))
                            .toArray();
                    Arrays.sort(ids);
                    offset = 0;
                }
            }
            if (page.isEmpty()) {
                endCheck.run();
            }
            return page;
        } catch (RedisException e) {
            throw StoreFutures.translateFailure(e);
        }
    }

    private List<EntityChange> readPage() {
        List<EntityKey> keys = pageLimiter.apply(EntityKey.listKeys(
                scope,
                Arrays.stream(ids, offset, ids.length)
                        .distinct()
                        .limit(pageSize)
                        .toArray()));
        while (offset < ids.length && ids[offset] <= keys.getLast().id()) {
            offset++;
        }
        byte[][] encodedKeys = ValkeyKeys.encodeEntityKeys(keys);
        // A script cannot read keys of several slots, and only a standalone server has marked keys.
        List<StoredEntity> entities = commands instanceof RedisAdvancedClusterCommands
                ? ValkeyKeys.decodeEntities(commands.mget(encodedKeys))
                : ValkeyKeys.decodeValues(commands.eval(ValkeyRead.SCRIPT, ScriptOutputType.MULTI, encodedKeys));
        List<EntityChange> page = IntStream.range(0, keys.size())
                .filter(index -> !entities.get(index).isAbsent())
                .mapToObj(index -> EntityChange.ofImport(scope, keys.get(index).id(), entities.get(index)))
                .toList();
        pageSize = Math.clamp(
                PAGE_BYTES
                        / page.stream()
                                .mapToInt(ChangeBatch::getEncodedSize)
                                .max()
                                .orElse(1),
                1,
                MAX_PAGE_SIZE);
        return page;
    }

    private LongStream scanIds(String prefix) {
        return ValkeyKeys.parseIds(scanKeys(prefix), prefix);
    }

    private Stream<byte[]> scanKeys(String prefix) {
        return scanKeys(commands, prefix);
    }

    static Stream<byte[]> scanKeys(RedisClusterCommands<byte[], byte[]> commands, String prefix) {
        return ScanIterator.scan(
                commands, ScanArgs.Builder.matches(prefix + "*").limit(KEYS_PER_SCAN))
                .stream();
    }

    @Override
    public boolean hasStoreChanged() {
        return !readCommitCounts().equals(commitCounts);
    }

    /** Each shard of a Cluster has its own history. A rebuildable store has none. */
    private Set<ByteBuffer> readCommitCounts() {
        try {
            return scanKeys(ValkeyKeys.HISTORY_PREFIX)
                    .flatMap(key -> commands.hgetall(key).entrySet().stream()
                            .map(field -> ByteBuffer.wrap(Bytes.concat(key, field.getKey(), field.getValue()))))
                    .collect(Collectors.toSet());
        } catch (RedisException e) {
            throw StoreFutures.translateFailure(e);
        }
    }

    @Override
    public void close() {
        closer.run();
    }
}
