package io.trimfan.reuse.root;

import io.trimfan.core.Bytes;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.reuse.RowDigest;
import java.security.MessageDigest;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Names a candidate's row by the first 128 bits of the SHA-256 of its ID and of the stored groups that a signature reads. So a
 * write changes a key only if it changes those groups' values, and all roots agree on the keys without any state in the store.
 * Thread-safe. See journal/backfill.md.
 */
public final class ContentKeys {
    /** The candidate groups of a signature, in canonical order. Signatures with the same groups share their keys. */
    record GroupSet(int id, List<String> names) {}

    private final KeyTable table;
    private final Map<List<String>, GroupSet> groupSets = new ConcurrentHashMap<>();
    private final AtomicInteger lastGroupSetId = new AtomicInteger();

    /** {@code capacityBytes} is for remembering keys, which is the only way to name a row whose values the root has dropped. */
    public ContentKeys(long capacityBytes) {
        table = new KeyTable(capacityBytes);
    }

    /** Returns the source for one fan-out. It keeps its answers, so that a resend names the rows as the first frame did. */
    public KeySource createSource() {
        Map<GroupSet, long[]> keysByGroupSet = new HashMap<>();
        return (candidates, signature) ->
                keysByGroupSet.computeIfAbsent(getGroupSet(signature), groups -> findKeys(candidates, groups));
    }

    /** Returns a digest whose first two little-endian words are the key of {@code row}, which must have its values. */
    public static byte[] computeKey(long entityId, Row row, List<String> groupNames, MessageDigest sha256) {
        byte[] idBytes = new byte[Long.BYTES];
        Bytes.setLong(idBytes, 0, entityId);
        sha256.update(idBytes);
        for (String name : groupNames) {
            int groupIndex = row.indexOfGroup(name);
            if (groupIndex >= 0) {
                sha256.update(row.viewEncodedGroup(groupIndex));
            }
        }
        return sha256.digest();
    }

    GroupSet getGroupSet(Signature signature) {
        List<String> names = signature.getGroupNames(Scope.CANDIDATE);
        GroupSet groups = groupSets.get(names);
        return groups != null
                ? groups
                : groupSets.computeIfAbsent(names, _ -> new GroupSet(lastGroupSetId.incrementAndGet(), names));
    }

    KeyTable getTable() {
        return table;
    }

    private long[] findKeys(FetchedRows candidates, GroupSet groups) {
        long[] ids = candidates.ids();
        long[] revisions = new long[ids.length];
        for (int index = 0; index < ids.length; index++) {
            Row row = candidates.rows()[index];
            revisions[index] = row == null ? 0 : row.getValueRevision();
        }
        long[] keys = new long[2 * ids.length];
        BitSet misses = table.readKeys(groups.id, ids, revisions, keys);
        if (misses.isEmpty()) {
            return keys;
        }
        MessageDigest sha256 = RowDigest.createSha256();
        for (int index = misses.nextSetBit(0); index >= 0; index = misses.nextSetBit(index + 1)) {
            Row row = candidates.rows()[index];
            if (row != null && row.hasValues()) {
                byte[] digest = computeKey(ids[index], row, groups.names, sha256);
                keys[2 * index] = Bytes.getLong(digest, 0);
                keys[2 * index + 1] = Bytes.getLong(digest, Long.BYTES);
                table.putKey(groups.id, ids[index], revisions[index], keys[2 * index], keys[2 * index + 1]);
            }
        }
        return keys;
    }
}
