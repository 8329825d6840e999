package io.trimfan.stream.wire;

/**
 * How far a subscriber is. A <em>pass</em> visits the ordinals in order, and sends those that changed after {@code baseBatch}.
 *
 * @param baseBatch the subscriber has every change up to this batch
 * @param passBatch it has the changes up to this batch for the ordinals below {@code nextOrdinal}
 */
public record Position(int baseBatch, int passBatch, int nextOrdinal) {
    public static final int MAX_LIVE_BATCH_COUNT = 2;

    public static Position ofBatch(int batch) {
        return new Position(batch, batch, 0);
    }

    public boolean isBetweenPasses() {
        return baseBatch == passBatch;
    }

    /** Whether the pass has only the latest changes, unlike a load or a backlog. */
    public boolean isLive() {
        return passBatch - baseBatch <= MAX_LIVE_BATCH_COUNT;
    }

    /** Returns the pass that continues this position at a source that is itself at {@code source}. It is empty if that has nothing newer. */
    public Position continuePass(Position source) {
        if (isBetweenPasses()) {
            int batch = source.baseBatch > baseBatch ? source.baseBatch : source.passBatch;
            return new Position(baseBatch, Math.max(baseBatch, batch), 0);
        }
        return truncateAfter(Math.max(baseBatch, source.passBatch));
    }

    /** Returns the end of the ordinals that have every change up to {@code batch}, which is the maximum if all have. */
    public int findEndOrdinal(int batch) {
        return baseBatch >= batch ? Integer.MAX_VALUE : passBatch >= batch ? nextOrdinal : 0;
    }

    /** Returns what remains true if the batches after {@code lastBatch} are void. */
    public Position truncateAfter(int lastBatch) {
        return lastBatch <= baseBatch
                ? ofBatch(lastBatch)
                : new Position(baseBatch, Math.min(passBatch, lastBatch), nextOrdinal);
    }

    void writeTo(WireWriter writer) {
        writer.writeVarint(baseBatch).writeVarint(passBatch - baseBatch).writeVarint(nextOrdinal);
    }

    static Position readFrom(WireReader reader) {
        int baseBatch = reader.readInt();
        return new Position(baseBatch, baseBatch + reader.readIndex(Integer.MAX_VALUE - baseBatch), reader.readInt());
    }
}
