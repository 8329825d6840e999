package io.trimfan.reuse.leaf;

import static com.google.common.base.Preconditions.checkState;
import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.catalog.SignatureId;
import io.trimfan.reuse.CacheReport;
import io.trimfan.reuse.ReuseFormat;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A leaf's bounded off-heap cache of trimmed candidate rows, shared by all roots and threads. A key determines the values, so no
 * row needs invalidation. The index takes a sixteenth of the capacity at once; the rest is committed as it fills.
 */
public final class TrimmedRowCache implements AutoCloseable {
    public static final long MIN_CAPACITY = 16 << 10;
    public static final long MAX_CAPACITY = 32L << 30;

    /** The rows of a signature that has been idle for longer than this many others are left to eviction. */
    private static final int MAX_SIGNATURE_COUNT = 4;

    /** A journal has one change per 512 bytes of the cache, so it lists most rows, and all journals take a sixteenth. */
    private static final int JOURNAL_DIVISOR = 64;

    /** A small cache turns over quickly, so its journals may exceed their share up to this size, or an eighth of the cache. */
    private static final long SMALL_JOURNAL_SIZE = 1 << 20;

    /** The rows of one signature. The tag stands for the signature in cached rows, and is never reassigned. */
    record Section(Signature signature, int tag, ChangeJournal journal) {}

    private final Arena arena = Arena.ofShared();
    private final RandomGenerator random;
    private final long journalSize;

    // The lock guards the ring, the journals and the fields below. Reading a row needs the read lock or a pin.
    private final StampedLock lock = new StampedLock();
    private final RowRing ring;
    private final SequencedMap<SignatureId, Section> sections = new LinkedHashMap<>();
    private int lastTag;

    /** The last of {@code sections}, which a frame can open without the lock. */
    private volatile @Nullable Section latestSection;

    /** Uses at most {@code capacity} bytes off the heap. {@code seed} must differ each time that a leaf starts. */
    public TrimmedRowCache(long capacity, long seed) {
        if (capacity < MIN_CAPACITY || capacity > MAX_CAPACITY) {
            throw invalidArgument(
                    "row cache capacity is %d bytes, expected %d to %d", capacity, MIN_CAPACITY, MAX_CAPACITY);
        }
        random = new SplittableRandom(seed);
        journalSize = Math.max(capacity / JOURNAL_DIVISOR, Math.min(capacity / 8, SMALL_JOURNAL_SIZE));
        ring = new RowRing(arena, capacity - capacity / JOURNAL_DIVISOR * MAX_SIGNATURE_COUNT, this::recordEviction);
    }

    /** Starts to commit the memory of the first {@code size} bytes of rows, on another thread. */
    public void commitMemory(long size) {
        long stamp = lock.writeLock();
        try {
            checkOpen();
            ring.commitMemory(size);
        } finally {
            lock.unlock(stamp);
        }
    }

    public long getCommittedSize() {
        return ring.getCommittedSize();
    }

    Section openSection(Signature signature) {
        Section latest = latestSection;
        if (latest != null && latest.signature.equals(signature)) {
            return latest;
        }
        long stamp = lock.writeLock();
        try {
            Section section = sections.get(signature.getId());
            if (section == null) {
                section = new Section(signature, ++lastTag, createJournal());
            }
            sections.putLast(signature.getId(), section);
            latestSection = section;
            return section;
        } finally {
            lock.unlock(stamp);
        }
    }

    @Nullable
    Section findSection(SignatureId signatureId) {
        long stamp = lock.readLock();
        try {
            return sections.get(signatureId);
        } finally {
            lock.unlock(stamp);
        }
    }

    CacheReport reportChanges(Section section, long journalPosition) {
        long stamp = lock.readLock();
        try {
            checkOpen();
            return section.journal.createReport(journalPosition, 0, true);
        } finally {
            lock.unlock(stamp);
        }
    }

    AtomicLong createPin() {
        return ring.createPin();
    }

    /** Returns scratch memory that is freed with this cache, so it may be used only while a pin is set. */
    TileScratch createScratch() {
        return new TileScratch(arena);
    }

    /** Runs {@code reader}, during which no row moves. */
    void readRows(Consumer<RowRing> reader) {
        long stamp = lock.readLock();
        try {
            checkOpen();
            reader.accept(ring);
        } finally {
            lock.unlock(stamp);
        }
    }

    /** Caches the inline rows of {@code frame}, and reports what has changed since the root last asked. */
    CacheReport insertRows(Section section, ReuseFrame frame) {
        long stamp = frame.getInlineCount() == 0 ? lock.readLock() : lock.writeLock();
        try {
            checkOpen();
            frame.prefetchInlineSlots(ring.getIndex(), section.tag);
            int duplicateCount = 0;
            boolean storedAll = true;
            for (int index = 0; index < frame.getInlineCount(); index++) {
                long row = frame.getInlineRow(index);
                if (RowMemory.getSecondKeyWord(row) == ReuseFormat.UNCACHEABLE) {
                    continue;
                }
                long hash = RowMemory.getHash(row);
                long cached = ring.getIndex().findRow(section.tag, hash);
                if (cached != 0
                        && RowMemory.getFirstKeyWord(cached) == RowMemory.getFirstKeyWord(row)
                        && RowMemory.getSecondKeyWord(cached) == RowMemory.getSecondKeyWord(row)) {
                    ring.markReferenced(cached);
                    duplicateCount++;
                } else if (ring.tryInsertRow(row)) {
                    section.journal.recordInsertion(hash);
                } else {
                    storedAll = false;
                }
            }
            return section.journal.createReport(frame.getJournalPosition(), duplicateCount, storedAll);
        } finally {
            lock.unlock(stamp);
        }
    }

    /** At the limit of sections, takes the memory of the one that has been idle longest. */
    private ChangeJournal createJournal() {
        checkOpen();
        MemorySegment memory = sections.size() < MAX_SIGNATURE_COUNT
                ? HugePages.reserveSmallPages(arena, journalSize)
                : sections.pollFirstEntry().getValue().journal.releaseMemory();
        return new ChangeJournal(memory, random.nextLong() >>> 2);
    }

    private void checkOpen() {
        checkState(arena.scope().isAlive(), "the row cache is closed");
    }

    private void recordEviction(long row) {
        for (Section section : sections.values()) {
            if (section.tag == RowMemory.getTag(row)) {
                section.journal.recordEviction(RowMemory.getHash(row));
            }
        }
    }

    /** Frees the memory once no thread scores. A decoder that still uses this cache fails with {@link IllegalStateException}. */
    @Override
    @SuppressWarnings("ThreadPriorityCheck") // A pin lasts for one frame, and has no monitor to wait on.
    public void close() {
        long stamp = lock.writeLock();
        try {
            while (ring.hasPinnedRows()) {
                Thread.yield();
            }
            arena.close();
        } finally {
            lock.unlock(stamp);
        }
    }
}
