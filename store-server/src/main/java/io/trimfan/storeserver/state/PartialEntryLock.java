package io.trimfan.storeserver.state;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/** Keeps checkpoints and scans from seeing a database that has only a part of a log entry's writes. Thread-safe. */
final class PartialEntryLock {
    private final ReentrantLock lock = new ReentrantLock(true);

    /** Guarded by {@link #lock}. */
    private boolean hasPartialEntry;

    /** Call it before each write of a part of an entry. */
    void beginPartialEntry() {
        if (!lock.isHeldByCurrentThread()) {
            lock.lock();
            hasPartialEntry = true;
        }
    }

    /** Call it after every entry. If a partly written one has failed, the database is never whole again. */
    void endEntry(boolean committed) {
        if (lock.isHeldByCurrentThread()) {
            hasPartialEntry = !committed;
            lock.unlock();
        }
    }

    /** Runs {@code reader} while the database has only whole entries, after waiting for that. */
    <T> T runBetweenEntries(Supplier<T> reader) {
        lock.lock();
        try {
            if (hasPartialEntry) {
                throw new TrimfanException(Code.UNAVAILABLE, "the replica failed while it applied a log entry");
            }
            return reader.get();
        } finally {
            lock.unlock();
        }
    }
}
