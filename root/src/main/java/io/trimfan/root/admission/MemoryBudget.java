package io.trimfan.root.admission;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A number of bytes that callers share. Thread-safe.
 *
 * <p>Memory that waits for a client is revocable. When the budget is exhausted, the largest revocable reservation gives
 * way to a smaller one, so a stalled client cannot cause refusals for the others.
 */
public final class MemoryBudget {
    private static final int SMALL_DIVISOR = 256;

    /** Small reservations may exceed the capacity by this share, so that a few large ones cannot exclude them. */
    private static final int HEADROOM_DIVISOR = 8;

    private final long capacity;

    @GuardedBy("this")
    private final Set<Reservation> revocableReservations = new HashSet<>();

    @GuardedBy("this")
    private long usedBytes;

    MemoryBudget(long capacity) {
        this.capacity = capacity;
    }

    public long getCapacity() {
        return capacity;
    }

    /** Returns an empty reservation that is never revoked. */
    public Reservation openReservation() {
        return new Reservation(() -> {});
    }

    /** Returns an empty reservation. If it is revoked, {@code onRevoked} must free its memory without blocking. */
    public synchronized Reservation openRevocableReservation(Runnable onRevoked) {
        Reservation reservation = new Reservation(onRevoked);
        revocableReservations.add(reservation);
        return reservation;
    }

    @GuardedBy("this")
    private @Nullable Reservation findLargestRevocable(long minByteCount) {
        Reservation largest = null;
        for (Reservation reservation : revocableReservations) {
            if (reservation.byteCount > (largest == null ? minByteCount : largest.byteCount)) {
                largest = reservation;
            }
        }
        return largest;
    }

    /** One caller's share. The budget's lock guards its mutable fields. */
    public final class Reservation {
        private final Runnable onRevoked;
        private long byteCount;
        private boolean closed;

        private Reservation(Runnable onRevoked) {
            this.onRevoked = onRevoked;
        }

        public long getByteCount() {
            synchronized (MemoryBudget.this) {
                return byteCount;
            }
        }

        /** Returns false, and adds nothing, if the bytes are not available or this reservation is closed. */
        public boolean tryAdd(long addedBytes) {
            Reservation revoked = null;
            synchronized (MemoryBudget.this) {
                if (closed) {
                    return false;
                }
                if (addedBytes > 0 && usedBytes + addedBytes > capacity) {
                    // It holds more than addedBytes, so one revocation suffices.
                    revoked = findLargestRevocable(byteCount + addedBytes);
                    if (revoked != null) {
                        revoked.close();
                    } else if (byteCount + addedBytes > capacity / SMALL_DIVISOR
                            || usedBytes + addedBytes > capacity + capacity / HEADROOM_DIVISOR) {
                        return false;
                    }
                }
                byteCount += addedBytes;
                usedBytes += addedBytes;
            }
            if (revoked != null) {
                revoked.onRevoked.run();
            }
            return true;
        }

        /** Returns bytes that {@link #tryAdd} has added. */
        public void subtract(long subtractedBytes) {
            synchronized (MemoryBudget.this) {
                if (!closed) {
                    byteCount -= subtractedBytes;
                    usedBytes -= subtractedBytes;
                }
            }
        }

        /** Keeps this reservation from being revoked from now on. */
        public void pin() {
            synchronized (MemoryBudget.this) {
                revocableReservations.remove(this);
            }
        }

        /** Returns all bytes. Idempotent. */
        public void close() {
            synchronized (MemoryBudget.this) {
                subtract(byteCount);
                closed = true;
                revocableReservations.remove(this);
            }
        }
    }
}
