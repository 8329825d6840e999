package io.trimfan.reuse.root;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Maps;
import io.trimfan.core.catalog.Signature;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** The mirrors of all leaves of one root, which share a {@link RowDirectory}. Thread-safe. See journal/row-reuse.md. */
public final class CacheMirrors {
    /** A leaf counts as getting requests for this long after a frame. */
    private static final long ACTIVE_NANOS = SECONDS.toNanos(3);

    /** How long a mirror remains for a rollback, and as the base of a newer one, unless its bit is needed. */
    private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(120);

    private static final long REVIEW_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
    private static final int MIN_FREE_BIT_COUNT = RowDirectory.BIT_COUNT / 8;

    /** Takes about 20 microseconds. */
    private static final int SWEEP_STEP = 4_096;

    private record Key(String partition, String leafId, Signature signature) {}

    private final RowDirectory directory;
    private final Map<Key, CacheMirror> mirrors = new ConcurrentHashMap<>();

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

    public CacheMirror getMirror(String partition, String leafId, Signature signature, long nowNanos) {
        Key key = new Key(partition, leafId, signature);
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

    /** Returns null unless the root knows something of the leaf's cache. Does not count as a use. */
    public @Nullable CacheMirror findMirror(String partition, String leafId, Signature signature) {
        CacheMirror mirror = mirrors.get(new Key(partition, leafId, signature));
        return mirror == null || mirror.isRetired() || mirror.getBit() == CacheMirror.NO_BIT ? null : mirror;
    }

    /** Returns a filter without mirrors. */
    public RowFilter createFilter(ContentKeys keys) {
        return new RowFilter(directory, keys);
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
            mirror = new CacheMirror(directory, key.signature, bit);
            mirrors.put(key, mirror);
        }
        mirror.lastUseNanos = nowNanos;
        if (inactive) {
            mirror.selectBase(List.copyOf(Maps.filterKeys(mirrors, other -> other.leafId.equals(key.leafId))
                    .values()));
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
        long minSpareCount = MIN_FREE_BIT_COUNT
                + mirrors.values().stream()
                        .filter(mirror -> mirror.getBit() == CacheMirror.NO_BIT)
                        .count();
        int availableCount = freeBits.cardinality();
        List<Key> keys = new ArrayList<>(mirrors.keySet());
        keys.sort(Comparator.comparingLong(key -> requireNonNull(mirrors.get(key)).lastUseNanos - nowNanos));
        for (Key key : keys) {
            CacheMirror mirror = requireNonNull(mirrors.get(key));
            int spareCount = freeBits.cardinality() + releasedBits.cardinality() + sweptBits.cardinality();
            if (nowNanos - mirror.lastUseNanos > (spareCount < minSpareCount ? ACTIVE_NANOS : idleTimeoutNanos)
                    || (mirror.getBit() == CacheMirror.NO_BIT && availableCount-- > 0)) {
                releaseMirror(mirror);
                mirrors.remove(key);
            }
        }
    }

    private void releaseMirror(CacheMirror mirror) {
        mirror.retire();
        if (mirror.getBit() != CacheMirror.NO_BIT) {
            releasedBits.set(mirror.getBit());
        }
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

    public static boolean isActive(CacheMirror mirror, long nowNanos) {
        return nowNanos - mirror.lastUseNanos < ACTIVE_NANOS;
    }

    private static long[] toMask(BitSet bits) {
        return Arrays.copyOf(bits.toLongArray(), RowDirectory.WORD_COUNT);
    }
}
