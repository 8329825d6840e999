package io.trimfan.core.change;

import io.trimfan.core.feature.Scope;
import java.util.Arrays;
import java.util.List;

/** Identifies a stored entity. */
public record EntityKey(Scope scope, long id) {
    public static List<EntityKey> listKeys(Scope scope, long... ids) {
        return Arrays.stream(ids).mapToObj(id -> new EntityKey(scope, id)).toList();
    }

    /** Returns the SplitMix64 finalizer of a candidate's ID, or of the complement of a user's. */
    public long computeHash() {
        long hash = scope == Scope.USER ? ~id : id;
        hash = (hash ^ (hash >>> 30)) * 0xBF58_476D_1CE4_E5B9L;
        hash = (hash ^ (hash >>> 27)) * 0x94D0_49BB_1331_11EBL;
        return hash ^ (hash >>> 31);
    }

    /** Returns the shard that holds the entity. Stored data depends on this function, so it must never change. */
    public int computeShard(int shardCount) {
        return shardCount == 1 ? 0 : (int) Long.remainderUnsigned(computeHash(), shardCount);
    }
}
