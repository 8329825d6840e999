package io.trimfan.systemtest.simulation;

import io.trimfan.core.Bytes;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.reuse.ReuseFormat;
import io.trimfan.reuse.RowDigest;
import io.trimfan.reuse.root.ContentKeys;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/** Finds candidates with different values whose keys have one hash, for the signatures that read only one candidate group. */
final class CollidingRows {
    private static final int ID_BIT_COUNT = 22;
    private static final long ID_MASK = (1 << ID_BIT_COUNT) - 1;
    private static final long FIRST_ID = 100_000;
    private static final Map<GroupLayout, List<long[]>> pairsByLayout = new ConcurrentHashMap<>();

    private CollidingRows() {}

    /** Returns pairs of IDs whose rows are those of {@link #createRow}. The birthday search takes about 2 s, once per JVM. */
    static List<long[]> listPairs(GroupLayout layout) {
        return pairsByLayout.computeIfAbsent(layout, CollidingRows::searchPairs);
    }

    static Row createRow(GroupLayout layout, long id) {
        return Row.of(
                1, List.of(PackedGroup.of(layout, new RandomValues(id % 2, 0).generateValues(layout.getFeatures()))));
    }

    private static List<long[]> searchPairs(GroupLayout layout) {
        Row[] rows = {createRow(layout, 0), createRow(layout, 1)};
        List<String> groupNames = List.of(layout.getGroup().name());
        MessageDigest sha256 = RowDigest.createSha256();
        long[] entries = LongStream.rangeClosed(FIRST_ID, ID_MASK)
                .map(id -> {
                    byte[] key = ContentKeys.computeKey(id, rows[(int) (id % 2)], groupNames, sha256);
                    return (ReuseFormat.hashKey(Bytes.getLong(key, 0), Bytes.getLong(key, Long.BYTES)) << ID_BIT_COUNT)
                            | id;
                })
                .sorted()
                .toArray();
        List<long[]> pairs = new ArrayList<>();
        for (int index = 1; index < entries.length; index++) {
            long difference = entries[index - 1] ^ entries[index];
            if (difference <= ID_MASK && difference % 2 == 1) {
                pairs.add(new long[] {entries[index - 1] & ID_MASK, entries[index] & ID_MASK});
            }
        }
        return pairs;
    }
}
