package io.trimfan.store.valkey;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lettuce.core.cluster.SlotHash;
import io.lettuce.core.cluster.api.sync.RedisClusterCommands;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.backend.StoreUri;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The commits that a server of release 0.1 has, and those that it has witnessed as acknowledged on any shard. A history is
 * named by the hash slot of its key; see record-commit.lua for its fields.
 */
public final class ShardHistories {
    private static final String WITNESS_PREFIX = "trimfan:witness:v1:";

    private record Position(int slot, long epoch, long commitCount) {}

    private final List<Position> positions = new ArrayList<>();
    private final List<Position> witnessedPositions = new ArrayList<>();
    private final Map<Integer, Long> floorsBySlot = new HashMap<>();

    private ShardHistories() {}

    /** Blocks. */
    public static ShardHistories readServer(StoreUri.Valkey uri) {
        try (ValkeyConnector connector = new ValkeyConnector(uri);
                ValkeyConnection connection = connector.connectSeed()) {
            return readFrom(connection.getChannel().sync());
        }
    }

    static ShardHistories readFrom(RedisClusterCommands<byte[], byte[]> commands) {
        ShardHistories histories = new ShardHistories();
        // A witness is a sorted set of SLOT:EPOCH, scored by the commit count.
        ValkeyScan.scanKeys(commands, WITNESS_PREFIX)
                .flatMap(key -> commands.zrangeWithScores(key, 0, -1).stream())
                .forEach(member -> {
                    List<String> parts = Splitter.on(':').splitToList(new String(member.getValue(), US_ASCII));
                    histories.witnessedPositions.add(
                            new Position(Integer.parseInt(parts.getFirst()), Long.parseLong(parts.getLast()), (long)
                                    member.getScore()));
                });
        // Histories are read last, so that they include every witnessed commit of a store that takes writes.
        ValkeyScan.scanKeys(commands, ValkeyKeys.HISTORY_PREFIX)
                .forEach(key -> commands.hgetall(key)
                        .forEach((name, value) -> histories.addField(
                                SlotHash.getSlot(key), new String(name, US_ASCII), new String(value, US_ASCII))));
        return histories;
    }

    private void addField(int slot, String name, String value) {
        if (name.equals("floor")) {
            floorsBySlot.put(slot, Long.parseLong(value));
        } else if (Longs.tryParse(name) != null) {
            positions.add(new Position(slot, Long.parseLong(name), Long.parseLong(value)));
        }
    }

    /**
     * Returns for each shard the index of its most complete copy, or the first of several. Throws if those copies lack a commit
     * that any copy has witnessed.
     */
    @CanIgnoreReturnValue
    public static List<Integer> selectCompleteCopies(List<List<ShardHistories>> copiesByShard) {
        List<Position> witnessed = copiesByShard.stream()
                .flatMap(List::stream)
                .flatMap(copy -> copy.witnessedPositions.stream())
                .toList();
        // A witness may lack the last commits, so the longer history decides between copies that have all of its
        // commits.
        Comparator<ShardHistories> completeness = Comparator.<ShardHistories>comparingLong(
                        copy -> witnessed.stream().filter(copy::hasCommits).count())
                .thenComparingLong(copy ->
                        copy.positions.stream().mapToLong(Position::epoch).max().orElse(0))
                .thenComparingLong(copy ->
                        copy.positions.stream().mapToLong(Position::commitCount).sum());
        List<ShardHistories> selected = copiesByShard.stream()
                .map(copies -> Collections.max(copies, completeness))
                .toList();
        for (Position position : witnessed) {
            if (selected.stream().noneMatch(copy -> copy.hasCommits(position))) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "the shard of hash slot %d lacks acknowledged writes, up to commit %d of epoch %d; restore its newer data,"
                                + " or run the store with trimfan 0.1, and if it stays regressed, that release's"
                                + " 'admin accept-store-restore'",
                        position.slot(),
                        position.commitCount(),
                        position.epoch());
            }
        }
        return IntStream.range(0, selected.size())
                .mapToObj(shard -> copiesByShard.get(shard).indexOf(selected.get(shard)))
                .toList();
    }

    private boolean hasCommits(Position required) {
        return required.epoch() < floorsBySlot.getOrDefault(required.slot(), 0L)
                || positions.stream()
                        .anyMatch(own -> own.slot() == required.slot()
                                && own.epoch() == required.epoch()
                                && own.commitCount() >= required.commitCount());
    }
}
