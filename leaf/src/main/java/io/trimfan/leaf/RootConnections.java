package io.trimfan.leaf;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import io.trimfan.core.LowQuantile;
import io.trimfan.transport.Link;
import io.trimfan.transport.Message.Acknowledgement;
import io.trimfan.transport.Message.PauseNotice;
import io.trimfan.transport.Scheduler;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** What a leaf's connections share: which roots have acknowledged that it serves, and how busy its threads are. Thread-safe. */
public final class RootConnections {
    /** Lets the roots read a {@link PauseNotice}, and the leaf answer the frames that they sent before. */
    private static final Duration NOTICE_PERIOD = Duration.ofMillis(200);

    private final Set<Link> links = ConcurrentHashMap.newKeySet();
    private final Map<Link, Acknowledgement> acknowledgements = new ConcurrentHashMap<>();
    private final Map<Thread, BusyPeriod> busyPeriods = new ConcurrentHashMap<>();
    private final Map<Thread, ProgressReporter> progressReporters = new ConcurrentHashMap<>();
    private final LowQuantile userTimeouts = ShadowTimeLimit.createUserTimeouts();

    LowQuantile getUserTimeouts() {
        return userTimeouts;
    }

    /** Returns the period that all connections of the calling thread share. */
    BusyPeriod getBusyPeriod() {
        return busyPeriods.computeIfAbsent(Thread.currentThread(), _ -> new BusyPeriod());
    }

    /** Returns the reporter that all connections of the calling thread share. */
    ProgressReporter getProgressReporter(Scheduler scheduler) {
        return progressReporters.computeIfAbsent(Thread.currentThread(), _ -> new ProgressReporter(scheduler));
    }

    /** Call after the handshake. */
    void addConnection(Link link) {
        links.add(link);
    }

    void recordAcknowledgement(Link link, Acknowledgement acknowledgement) {
        acknowledgements.put(link, acknowledgement);
    }

    void removeConnection(Link link) {
        links.remove(link);
        acknowledgements.remove(link);
    }

    /** Whether every root that has a connection has acknowledged on all its connections. */
    boolean haveConnectedRootsAcknowledged() {
        return acknowledgements.keySet().containsAll(links)
                && findMissingRoots(acknowledgements.values().stream()
                                .map(Acknowledgement::rootId)
                                .toList())
                        .isEmpty();
    }

    /** Returns those of {@code rootIds} that have not acknowledged on all their connections. */
    Set<String> findMissingRoots(Collection<String> rootIds) {
        Set<String> missingIds = new HashSet<>(rootIds);
        Multiset<Acknowledgement> counts = HashMultiset.create(acknowledgements.values());
        counts.forEachEntry((acknowledgement, count) -> {
            if (count >= acknowledgement.connectionCount()) {
                missingIds.remove(acknowledgement.rootId());
            }
        });
        return missingIds;
    }

    /** Runs {@code pause}, which stops all threads of the process, while the roots prefer other replicas. */
    synchronized void runPause(Runnable pause) {
        Set<Link> notifiedLinks = Set.copyOf(acknowledgements.keySet());
        sendNotice(notifiedLinks, true);
        try {
            if (!notifiedLinks.isEmpty()) {
                Uninterruptibles.sleepUninterruptibly(NOTICE_PERIOD);
            }
            pause.run();
        } finally {
            sendNotice(notifiedLinks, false);
        }
    }

    private static void sendNotice(Set<Link> notifiedLinks, boolean pausing) {
        notifiedLinks.forEach(link -> link.getScheduler().execute(() -> link.send(new PauseNotice(pausing))));
    }
}
