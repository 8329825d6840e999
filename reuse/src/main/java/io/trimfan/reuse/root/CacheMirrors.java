package io.trimfan.reuse.root;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.trimfan.core.catalog.SignatureId;
import io.trimfan.reuse.ReuseFormat;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** The mirrors of all leaves of one root, which share a {@link RowDirectory}. Thread-safe. See journal/row-reuse.md. */
public final class CacheMirrors {
    /** A request fetches the values of every row that a mirror used within this time lacks. */
    private static final long ACTIVE_NANOS = SECONDS.toNanos(3);

    /** How long a rollback finds its mirrors again, unless their bits are needed. */
    private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(120);

    private static final long REVIEW_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
    private static final int MIN_FREE_BIT_COUNT = RowDirectory.BIT_COUNT / 4;

    /** Takes about 20 microseconds. */
    private static final int SWEEP_STEP = 4_096;

    private record Key(String leafId, SignatureId signatureId) {}

    private final RowDirectory directory;
    private final Map<Key, CacheMirror> mirrors = new ConcurrentHashMap<>();

    /** The bits of the active mirrors, or null if a request may need the values of any row. */
    private volatile long @Nullable [] activeMask;

    // The lock guards the fields below. A bit is free, then in use, then released, then being swept, then free again.
    private final Lock lock = new ReentrantLock();
    private final BitSet freeBits = new BitSet();
    private final BitSet releasedBits = new BitSet();
    private final BitSet sweptBits = new BitSet();
    private int sweepPosition;
    private long lastReviewNanos;
    private long trafficStartNanos;

    public CacheMirrors(long capacityBytes, long nowNanos) {
        directory = new RowDirectory(capacityBytes);
        freeBits.set(0, RowDirectory.BIT_COUNT);
        lastReviewNanos = nowNanos;
        trafficStartNanos = nowNanos;
    }

    public CacheMirror getMirror(String leafId, SignatureId signatureId, long nowNanos) {
        Key key = new Key(leafId, signatureId);
        CacheMirror mirror = mirrors.get(key);
        if (mirror != null && !mirror.isRetired() && nowNanos - mirror.lastUseNanos < REVIEW_INTERVAL_NANOS) {
            return mirror;
        }
        lock.lock();
        try {
            return activateMirror(key, nowNanos);
        } finally {
            lock.unlock();
        }
    }

    /** Whether a leaf that is getting requests may lack this row. */
    public boolean isRowNeeded(long entityId, long revision) {
        long[] mask = activeMask;
        return mask == null || !directory.hasAllBits(ReuseFormat.hashKey(entityId, revision), mask);
    }

    /** Does a bounded share of releasing idle mirrors and of clearing their bits. Call it once per request. */
    public void runMaintenance(long nowNanos) {
        if (!lock.tryLock()) {
            return;
        }
        try {
            if (nowNanos - lastReviewNanos >= REVIEW_INTERVAL_NANOS) {
                reviewMirrors(nowNanos);
            }
            sweepDirectory();
        } finally {
            lock.unlock();
        }
    }

    private CacheMirror activateMirror(Key key, long nowNanos) {
        CacheMirror mirror = mirrors.get(key);
        boolean inactive = mirror == null || mirror.isRetired() || !isActive(mirror, nowNanos);
        if (mirror == null || mirror.isRetired()) {
            if (mirror != null) {
                releaseMirror(mirror);
            }
            int bit = freeBits.isEmpty() ? CacheMirror.NO_BIT : freeBits.nextSetBit(0);
            freeBits.clear(0, bit + 1);
            mirror = new CacheMirror(directory, bit);
            mirrors.put(key, mirror);
        }
        mirror.lastUseNanos = nowNanos;
        if (inactive) {
            updateActiveMask(nowNanos);
        }
        return mirror;
    }

    private void reviewMirrors(long nowNanos) {
        if (nowNanos - lastReviewNanos > ACTIVE_NANOS) {
            trafficStartNanos = nowNanos;
        }
        lastReviewNanos = nowNanos;
        // A pause in all requests expires no mirror: the leaves still hold their rows, which would take minutes to
        // learn again.
        long idleTimeoutNanos = nowNanos - trafficStartNanos > IDLE_TIMEOUT_NANOS ? IDLE_TIMEOUT_NANOS : Long.MAX_VALUE;
        long timeoutNanos = freeBits.cardinality() < MIN_FREE_BIT_COUNT ? ACTIVE_NANOS : idleTimeoutNanos;
        int availableCount = freeBits.cardinality();
        for (Iterator<CacheMirror> iterator = mirrors.values().iterator(); iterator.hasNext(); ) {
            CacheMirror mirror = iterator.next();
            if (nowNanos - mirror.lastUseNanos > timeoutNanos
                    || (mirror.getBit() == CacheMirror.NO_BIT && availableCount-- > 0)) {
                releaseMirror(mirror);
                iterator.remove();
            }
        }
        updateActiveMask(nowNanos);
    }

    private void releaseMirror(CacheMirror mirror) {
        mirror.retire();
        if (mirror.getBit() != CacheMirror.NO_BIT) {
            releasedBits.set(mirror.getBit());
        }
    }

    private void updateActiveMask(long nowNanos) {
        BitSet bits = new BitSet();
        for (CacheMirror mirror : mirrors.values()) {
            if (isActive(mirror, nowNanos)) {
                if (mirror.getBit() == CacheMirror.NO_BIT) {
                    activeMask = null;
                    return;
                }
                bits.set(mirror.getBit());
            }
        }
        activeMask = bits.isEmpty() ? null : toMask(bits);
    }

    private void sweepDirectory() {
        if (sweptBits.isEmpty()) {
            sweptBits.or(releasedBits);
            releasedBits.clear();
            sweepPosition = 0;
            return;
        }
        int end = Math.min(sweepPosition + SWEEP_STEP, directory.getEntryCount());
        directory.clearBits(sweepPosition, end, toMask(sweptBits));
        sweepPosition = end;
        if (end == directory.getEntryCount()) {
            freeBits.or(sweptBits);
            sweptBits.clear();
        }
    }

    private static boolean isActive(CacheMirror mirror, long nowNanos) {
        return nowNanos - mirror.lastUseNanos < ACTIVE_NANOS;
    }

    private static long[] toMask(BitSet bits) {
        return Arrays.copyOf(bits.toLongArray(), RowDirectory.WORD_COUNT);
    }
}
