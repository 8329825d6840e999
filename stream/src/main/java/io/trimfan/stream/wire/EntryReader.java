package io.trimfan.stream.wire;

/** Reads the entries of one frame, which {@link EntryWriter} wrote. */
public final class EntryReader {
    private final WireReader reader;
    private final BlockHeader header;
    private int nextOrdinal;
    private long id;
    private long revision;

    public EntryReader(WireReader reader) {
        this.reader = reader;
        header = BlockHeader.readFrom(reader);
    }

    public BlockHeader getHeader() {
        return header;
    }

    public int readOrdinal() {
        int ordinal = nextOrdinal + reader.readIndex(header.ordinalCount() - nextOrdinal);
        nextOrdinal = ordinal + 1;
        return ordinal;
    }

    public long readId() {
        id += reader.readSigned();
        return id;
    }

    /** Follows {@link #readId}. */
    public long readRevision() {
        revision += reader.readSigned();
        return revision;
    }
}
