package io.trimfan.storeserver.raft;

import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/** The term and index of a log entry, in the order by which Raft compares the ends of two logs. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
    /** The end of an empty log. */
    static final LogPosition NONE = new LogPosition(0, -1);

    /** Ratis writes the end of an empty log as null, (0, -1) or (0, 0). No entry has term 0. */
    static LogPosition of(@Nullable TermIndex entry) {
        return entry == null || entry.getTerm() == 0 ? NONE : new LogPosition(entry.getTerm(), entry.getIndex());
    }

    @Override
    public int compareTo(LogPosition other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
}
