package io.trimfan.store.valkey;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import io.lettuce.core.RedisException;
import io.lettuce.core.ScanArgs;
import io.lettuce.core.ScanIterator;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.SlotHash;
import io.lettuce.core.cluster.api.sync.RedisClusterCommands;
import io.lettuce.core.codec.ByteArrayCodec;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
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
    private final Runnable closer;
    private final Set<ByteBuffer> commitCounts;
    private final Iterator<Scope> scopes = ValkeyKeys.SCOPES.iterator();
    private Scope scope = Scope.USER;
    private long[] ids = {};
    private int offset;
    private int pageSize = 8;

    ValkeyScan(RedisClusterCommands<byte[], byte[]> commands, Runnable closer) {
        this.commands = commands;
        this.closer = closer;
        commitCounts = readCommitCounts();
    }

    /** Returns nothing if {@code uri} names a standalone server. */
    public static Optional<StoreScan> openCluster(StoreUri.Valkey uri) {
        ValkeyConnector connector = new ValkeyConnector(uri);
        RedisClusterClient client = connector.createClusterClient();
        Runnable closer = () -> {
            client.close();
            connector.close();
        };
        try (ValkeyConnection seed = connector.connectSeed()) {
            if (seed.getInitialInfo().isCluster()) {
                var connection = client.connect(ByteArrayCodec.INSTANCE);
                int stableSlotCount = 0;
                for (var node : connection.getPartitions()) {
                    // A scan would miss the keys that have already moved to a primary without slots.
                    if (!node.getSlots().isEmpty()
                            && !connection
                                    .getConnection(node.getNodeId())
                                    .sync()
                                    .clusterNodes()
                                    .contains("->-")) {
                        stableSlotCount += node.getSlots().size();
                    }
                }
                if (stableSlotCount != SlotHash.SLOT_COUNT) {
                    throw new TrimfanException(
                            Code.FAILED_PRECONDITION,
                            "the Cluster at %s has slots that are moving or have no primary; repair it first",
                            seed.getAddress());
                }
                return Optional.of(new ValkeyScan(connection.sync(), closer));
            }
        } catch (RuntimeException e) {
            closer.run();
            throw StoreFutures.translateFailure(e);
        }
        closer.run();
        return Optional.empty();
    }

    /** Each shard of a Cluster has its own hash of layouts. */
    @Override
    public List<GroupLayout> readLayouts() {
        try {
            return scanKeys(new String(ValkeyKeys.LAYOUTS, US_ASCII))
                    .flatMap(key -> commands.hvals(key).stream())
                    .map(GroupLayout::parse)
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
            return page;
        } catch (RedisException e) {
            throw StoreFutures.translateFailure(e);
        }
    }

    private List<EntityChange> readPage() {
        List<EntityKey> keys = new ArrayList<>();
        while (offset < ids.length && keys.size() < pageSize) {
            keys.add(new EntityKey(scope, ids[offset]));
            while (offset < ids.length && ids[offset] == keys.getLast().id()) {
                offset++;
            }
        }
        List<StoredEntity> entities = ValkeyKeys.decodeEntities(commands.mget(ValkeyKeys.encodeEntityKeys(keys)));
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
