package io.trimfan.stream.wire;

/**
 * Collects the entries of one frame. Ordinals, IDs and revisions are differences from the previous entry's, which take a byte each
 * for rows that were written and loaded together.
 */
public final class EntryWriter {
    private final WireWriter fields = new WireWriter();
    private int entryCount;
    private int lastBatch;
    private int nextOrdinal;
    private long previousId;
    private long previousRevision;

    /** Starts an entry that was changed in {@code batch}. Ordinals ascend. */
    public void startEntry(int ordinal, int batch) {
        fields.writeVarint(ordinal - nextOrdinal);
        nextOrdinal = ordinal + 1;
        lastBatch = Math.max(lastBatch, batch);
        entryCount++;
    }

    public void writeKey(long id, long revision) {
        fields.writeSigned(id - previousId).writeSigned(revision - previousRevision);
        previousId = id;
        previousRevision = revision;
    }

    /** Returns the writer of the entry's other fields. */
    public WireWriter getFields() {
        return fields;
    }

    public boolean isEmpty() {
        return entryCount == 0;
    }

    /** Appends a {@link BlockHeader} and the entries to {@code frame}, and clears them. */
    public void moveEntries(WireWriter frame, int ordinalCount) {
        frame.writeVarint(Math.max(ordinalCount, nextOrdinal))
                .writeVarint(lastBatch)
                .writeVarint(entryCount)
                .moveFields(fields);
        entryCount = 0;
        lastBatch = 0;
        nextOrdinal = 0;
        previousId = 0;
        previousRevision = 0;
    }
}
