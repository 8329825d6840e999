package io.trimfan.stream.wire;

import java.util.ArrayList;
import java.util.List;

/**
 * A part of a root's index, from which a publisher that has no table recovers the ordinals.
 *
 * @param batch the last batch of {@code history} that the index has in whole
 * @param ordinalCount exceeds every ordinal that was used up to {@code batch}
 * @param endOrdinal the end of the requested ordinals. It is 0 in an offer, which has no keys.
 */
public record IndexKeys(EpochHistory history, int batch, int ordinalCount, int endOrdinal, List<Key> keys) {
    /** The ordinals that one request covers, which take about 300 kB. */
    public static final int REQUEST_ORDINAL_COUNT = 1 << 14;

    /** The row was its entity's current one from {@code batch} on, or earlier. */
    public record Key(int ordinal, long id, long revision, int batch) {}

    /** The connection of the root that has sent keys. Any thread may use it. */
    public interface Source {
        void requestKeys(int fromOrdinal);

        boolean isClosed();
    }

    public void writeTo(WireWriter writer) {
        EntryWriter entries = new EntryWriter();
        for (Key key : keys) {
            entries.startEntry(key.ordinal, key.batch);
            entries.writeKey(key.id, key.revision);
            entries.getFields().writeVarint(key.batch);
        }
        entries.moveEntries(writer.writeJson(history).writeVarint(batch).writeVarint(endOrdinal), ordinalCount);
    }

    public static IndexKeys readFrom(WireReader reader) {
        EpochHistory history = reader.readJson(EpochHistory.class);
        int batch = reader.readInt();
        int endOrdinal = reader.readInt();
        EntryReader entries = new EntryReader(reader);
        List<Key> keys = new ArrayList<>();
        for (int count = entries.getHeader().entryCount(); count > 0; count--) {
            keys.add(new Key(entries.readOrdinal(), entries.readId(), entries.readRevision(), reader.readInt()));
        }
        return new IndexKeys(history, batch, entries.getHeader().ordinalCount(), endOrdinal, keys);
    }
}
