package io.trimfan.store.valkey;

/**
 * A commit's position in a shard's history. A server that has it also has the earlier commits of the same epoch.
 *
 * @param anchorSlot the slot of the history's key
 * @param epoch one term of one primary, as its start time in microseconds
 */
record CommitPosition(int anchorSlot, long epoch, long number) {
    @Override
    public String toString() {
        return "commit %d of epoch %d".formatted(number, epoch);
    }
}
