package io.trimfan.publisher.serving;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.trimfan.core.catalog.SignatureId;
import io.trimfan.stream.relay.BatchSource;
import io.trimfan.stream.subscriber.PublisherDirectory;
import io.trimfan.stream.wire.Position;
import io.trimfan.stream.wire.RelayOffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Redirects a publisher's tables to others with the same features, so that under heavy updates it sends each distinct table's batches
 * about once. A relay gets its own batches from the publisher, so they take at most two hops. Thread-safe.
 */
final class RelayAssigner {
    /** A relay's batches share its link with its replies to roots. */
    private static final int MAX_CHILD_COUNT = 4;

    /** Outlasts the child's own lease, so that its relay is not redirected just before that ends. */
    private static final long LEASE_NANOS = (BatchSource.LEASE_TICK_COUNT + 8) * PublisherDirectory.TICK_NANOS;

    /** A relay that has been late gets no children for this long, and may be redirected itself. */
    private static final long EXCLUSION_NANOS = SECONDS.toNanos(30);

    /** Per table. If the publisher's link is the cause, excluding every relay in turn would multiply its load. */
    private static final int MAX_LATE_RELAY_COUNT = 2;

    private static final Logger logger = LoggerFactory.getLogger(RelayAssigner.class);

    /** A subscription that has offered to relay. */
    final class Member {
        private final SignatureId featuresId;
        private final RelayOffer offer;

        /** The last batch that it has been sent in whole. */
        private volatile int batch;

        private Member(SignatureId featuresId, RelayOffer offer, int batch) {
            this.featuresId = featuresId;
            this.offer = offer;
            this.batch = batch;
        }

        /** Whether it has just left a relay. */
        boolean hasLeftRelay() {
            return !offer.lateRelayAddress().isEmpty();
        }

        void setBatch(int newBatch) {
            batch = newBatch;
        }

        /** Returns the address of a relay, and then ends the membership; or null if the publisher should keep sending. */
        @Nullable
        String assignRelay(long nowNanos) {
            synchronized (RelayAssigner.this) {
                leaseByTable.values().removeIf(lease -> nowNanos - lease.startNanos > LEASE_NANOS);
                exclusions.removeIf(exclusion -> nowNanos - exclusion.startNanos > EXCLUSION_NANOS);
                if (!isExcluded() && countChildren() > 0) {
                    return null;
                }
                Member relay = members.stream()
                        .filter(other -> other.featuresId.equals(featuresId) && other.canRelayTo(this))
                        .max(Comparator.comparingLong(Member::countChildren).thenComparingInt(other -> other.batch))
                        .orElse(null);
                if (relay == null) {
                    return null;
                }
                leave();
                leaseByTable.values().removeIf(lease -> lease.relay.equals(getTable()));
                leaseByTable.put(getTable(), new Lease(relay.getTable(), nowNanos));
                return relay.offer.address();
            }
        }

        void leave() {
            synchronized (RelayAssigner.this) {
                members.remove(this);
            }
        }

        private boolean canRelayTo(Member child) {
            return !offer.address().equals(child.offer.address())
                    && batch > 0
                    && child.batch - batch <= 1
                    && !isExcluded()
                    && countChildren() < MAX_CHILD_COUNT;
        }

        private boolean isExcluded() {
            Table table = getTable();
            return exclusions.stream().anyMatch(exclusion -> exclusion.relay.equals(table));
        }

        private long countChildren() {
            Table table = getTable();
            return leaseByTable.values().stream()
                    .filter(lease -> lease.relay.equals(table))
                    .count();
        }

        private Table getTable() {
            return new Table(offer.address(), featuresId);
        }
    }

    private record Table(String address, SignatureId featuresId) {}

    private record Lease(Table relay, long startNanos) {}

    private record Exclusion(Table relay, boolean isUnreachable, long startNanos) {}

    private final Set<Member> members = new LinkedHashSet<>();
    private final Map<Table, Lease> leaseByTable = new HashMap<>();

    /** Oldest first. */
    private final List<Exclusion> exclusions = new ArrayList<>();

    /** Adds a subscription that has {@code batch}, while the publisher has {@code latestBatch}. */
    synchronized Member addMember(SignatureId featuresId, RelayOffer offer, int batch, int latestBatch, long nowNanos) {
        Member member = new Member(featuresId, offer, batch);
        // No relay is at fault if the publisher has had no batch, or if its link delays most tables.
        long lateCount = members.stream()
                .filter(other -> isLate(other.batch, latestBatch))
                .count();
        if (offer.isUnreachable()
                || (member.hasLeftRelay() && isLate(batch, latestBatch) && 2 * lateCount <= members.size() + 1)) {
            addExclusion(
                    new Exclusion(new Table(offer.lateRelayAddress(), featuresId), offer.isUnreachable(), nowNanos));
            logger.info(
                    "The leaf at {} has left the relay at {}, which was {}",
                    offer.address(),
                    offer.lateRelayAddress(),
                    offer.isUnreachable() ? "unreachable" : "late");
        }
        leaseByTable.remove(member.getTable());
        members.add(member);
        return member;
    }

    private void addExclusion(Exclusion added) {
        exclusions.removeIf(exclusion -> exclusion.relay.equals(added.relay));
        exclusions.add(added);
        List<Exclusion> lateRelays = exclusions.stream()
                .filter(exclusion ->
                        !exclusion.isUnreachable && exclusion.relay.featuresId.equals(added.relay.featuresId))
                .toList();
        if (lateRelays.size() > MAX_LATE_RELAY_COUNT) {
            exclusions.remove(lateRelays.getFirst());
        }
    }

    private static boolean isLate(int batch, int latestBatch) {
        return batch > 0 && latestBatch - batch >= Position.MAX_LIVE_BATCH_COUNT;
    }
}
