package io.trimfan.core.deployment;

import io.trimfan.core.change.MoveMark;
import java.util.List;

/**
 * An online move of the cluster's feature store, as the registry records it. A node takes the target's URI from here, and never from
 * the source, since it sends its credentials there.
 *
 * @param sourceIds the IDs of the stores that the rows have been in, oldest first. The last is this move's source.
 * @param verified whether the target has been verified, so that nodes should connect to it
 * @param targetIndexes once the move has ended, see {@link io.trimfan.core.change.MoveMark#targetIndexes}
 * @param revision random for each write of a pending move, so that an abandonment notices a later one. It is 0 once the move has ended.
 */
public record StoreMove(
        List<String> sourceIds,
        String targetId,
        String targetUri,
        boolean verified,
        List<Long> targetIndexes,
        long revision) {
    public long computeMoveId() {
        return MoveMark.computeMoveId(sourceIds.getLast(), targetId);
    }

    public StoreMove withoutSource(String storeId) {
        return new StoreMove(
                sourceIds.stream().filter(id -> !id.equals(storeId)).toList(),
                targetId,
                targetUri,
                verified,
                targetIndexes,
                revision);
    }

    public boolean includesStore(String storeId) {
        return targetId.equals(storeId) || sourceIds.contains(storeId);
    }
}
