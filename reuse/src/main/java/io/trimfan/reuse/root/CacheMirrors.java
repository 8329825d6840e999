package io.trimfan.reuse.root;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Maps;
import io.trimfan.core.catalog.Signature;
import io.trimfan.reuse.ReuseFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** The mirrors of all leaves of one root, which share a {@link RowDirectory}. Thread-safe. See journal/row-reuse.md. */
public final class CacheMirrors {
    /** A request fetches the values of every row that a mirror of its partitions used within this time lacks. */
    private static final long ACTIVE_NANOS = SECONDS.toNanos(3);

    /** How long a mirror remains for a rollback, and as the base of a newer one, unless its bit is needed. */
    private static final long IDLE_TIMEOUT_NANOS = SECONDS.toNanos(120);

    private static final long REVIEW_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
    private static final int MIN_FREE_BIT_COUNT = RowDirectory.BIT_COUNT / 8;

    /** Takes about 20 microseconds. */
    private static final int SWEEP_STEP = 4_096;

    private record Key(String partition, String leafId, Signature signature) {}

    private record ActiveMirror(String leafId, int bit) {}

    /** Tells which rows some leaves may lack. */
    public interface RowFilter {
        boolean isRowNeeded(long entityId, long revision);
    }

    private final RowDirectory directory;
    private final Map<Key, CacheMirror> mirrors = new ConcurrentHashMap<>();

    private volatile Map<String, List<ActiveMirror>> activeMirrorsByPartition = Map.of();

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

    /**
     * Selects the rows that any leaf of {@code partitions} that is getting requests may lack, so a hedge has its rows too.
     *
     * @param avoidedLeafIds the leaves that the request does not intend to use
     */
    public RowFilter createFilter(List<String> partitions, Set<String> avoidedLeafIds) {
        Map<String, List<ActiveMirror>> mirrorsByPartition = activeMirrorsByPartition;
        BitSet bits = new BitSet(RowDirectory.BIT_COUNT);
        for (String partition : partitions) {
            for (ActiveMirror mirror : mirrorsByPartition.getOrDefault(partition, List.of())) {
                if (avoidedLeafIds.contains(mirror.leafId)) {
                    continue;
                }
                if (mirror.bit == CacheMirror.NO_BIT) {
                    return (_, _) -> true;
                }
                bits.set(mirror.bit);
            }
        }
        long[] mask = toMask(bits);
        return bits.isEmpty()
                ? (_, _) -> true
                : (entityId, revision) -> !directory.hasAllBits(ReuseFormat.hashKey(entityId, revision), mask);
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
            updateActiveMirrors(nowNanos);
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
        updateActiveMirrors(nowNanos);
    }

    private void releaseMirror(CacheMirror mirror) {
        mirror.retire();
        if (mirror.getBit() != CacheMirror.NO_BIT) {
            releasedBits.set(mirror.getBit());
        }
    }

    private void updateActiveMirrors(long nowNanos) {
        Map<String, List<ActiveMirror>> mirrorsByPartition = new HashMap<>();
        mirrors.forEach((key, mirror) -> {
            if (isActive(mirror, nowNanos)) {
                mirrorsByPartition
                        .computeIfAbsent(key.partition, _ -> new ArrayList<>())
                        .add(new ActiveMirror(key.leafId, mirror.getBit()));
            }
        });
        activeMirrorsByPartition = mirrorsByPartition;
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
