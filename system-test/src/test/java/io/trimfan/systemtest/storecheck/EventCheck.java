package io.trimfan.systemtest.storecheck;

import static io.trimfan.systemtest.blackbox.Threads.runForEach;
import static io.trimfan.systemtest.blackbox.Threads.sleepFor;
import static io.trimfan.systemtest.blackbox.Threads.waitUntil;
import static io.trimfan.systemtest.storecheck.StoreHistory.ABSENT;

import io.trimfan.systemtest.blackbox.Call;
import io.trimfan.systemtest.blackbox.JsonText;
import io.trimfan.systemtest.storecheck.CounterEvent.Kind;
import io.trimfan.systemtest.storecheck.StorePromise.Violation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Delivers streams of events as a queue does: shuffled, concurrently, and more than once. Each stream has a new entity,
 * which must end as if its events had arrived once, in the order of their times. Thread-safe.
 */
final class EventCheck {
    private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration SHORT_TTL = Duration.ofSeconds(1);
    private static final Duration LONG_TTL = Duration.ofDays(1);
    private static final Duration MAX_EXPIRY_DELAY = Duration.ofSeconds(2);
    private static final int STREAM_LENGTH = 5;

    /** An expected score that the stream's first audit determines. */
    private static final int FIRST_AUDITED_SCORE = Integer.MIN_VALUE;

    private record Expectation(long id, AtomicInteger score, String description, long nanos) {}

    private final StoreClient client;
    private final Consumer<Violation> violations;
    private final AtomicLong nextId = new AtomicLong(EntityRange.STREAMS.firstId());
    private final AtomicInteger callCount = new AtomicInteger();
    private final Queue<Expectation> expectations = new ConcurrentLinkedQueue<>();
    private volatile boolean isEarlierRuleAllowed;

    EventCheck(StoreClient client, Consumer<Violation> violations) {
        this.client = client;
        this.violations = violations;
    }

    /**
     * An earlier release may drop an update that precedes its write. While that is allowed, such a stream may have any result, but
     * it must keep that result on every replica, also after a later release has replayed the log.
     */
    void setEarlierRuleAllowed(boolean isAllowed) {
        isEarlierRuleAllowed = isAllowed;
    }

    void deliverStream(RandomGenerator random) {
        long id = nextId.getAndIncrement();
        switch (random.nextInt(isEarlierRuleAllowed ? 8 : 10)) {
            case 0, 1, 2 -> deliverUpdates(id, random);
            case 3, 4, 5 -> deliverWithDeletions(id, random);
            case 6 -> deliverWithoutTimes(id, random);
            case 7 -> deliverWithTtl(id, random);
            default -> deliverCreatingUpdates(id, random);
        }
    }

    /** Reads the entities of the streams that have ended since {@code startNanos}, and returns their number. */
    int auditStreams(long startNanos, int batchSize, Duration timeout) {
        List<Expectation> selected = expectations.stream()
                .filter(expectation -> expectation.nanos >= startNanos)
                .toList();
        selected.stream().gather(Gatherers.windowFixed(batchSize)).forEach(batch -> {
            if (!waitUntil(() -> auditBatch(batch), timeout)) {
                throw new IllegalStateException(
                        "the audit could not read the streams within %d s".formatted(timeout.toSeconds()));
            }
        });
        return selected.size();
    }

    /** The entity exists throughout, and one event is delivered again. */
    private void deliverUpdates(long id, RandomGenerator random) {
        List<CounterEvent> events = createEvents(List.of(Kind.WRITE, Kind.UPDATE_LIKES, Kind.UPDATE_SHARES), random);
        List<CounterEvent> deliveries = new ArrayList<>(events.subList(1, STREAM_LENGTH));
        deliveries.add(events.get(random.nextInt(STREAM_LENGTH)));
        Collections.shuffle(deliveries, random);
        deliverEvent(id, events.getFirst());
        if (random.nextBoolean()) {
            deliveries.forEach(event -> deliverEvent(id, event));
        } else {
            runForEach(deliveries, event -> deliverEvent(id, event));
        }
        expectScore(id, CounterEvent.computeScore(events), events.getFirst() + ", then " + deliveries);
    }

    /** Delivers each event once, so an update that arrives while its entity is absent must wait for its write. */
    private void deliverWithDeletions(long id, RandomGenerator random) {
        List<CounterEvent> events = createEvents(List.of(Kind.values()), random);
        List<CounterEvent> deliveries = new ArrayList<>(events);
        Collections.shuffle(deliveries, random);
        deliveries.forEach(event -> deliverEvent(id, event));
        expectScore(
                id,
                isEarlierRuleAllowed ? FIRST_AUDITED_SCORE : CounterEvent.computeScore(events),
                deliveries.toString());
    }

    /** Whichever update arrives first creates the group, and the newest one's TTL decides whether that has expired. */
    private void deliverCreatingUpdates(long id, RandomGenerator random) {
        List<CounterEvent> events =
                new ArrayList<>(createEvents(List.of(Kind.UPDATE_LIKES, Kind.UPDATE_SHARES), random));
        // The counters of the two groups add up, and must stay in range.
        events.replaceAll(event -> new CounterEvent(event.kind(), event.value() / 2, event.timeMillis(), LONG_TTL));
        events.set(0, new CounterEvent(Kind.WRITE, 1, events.getFirst().timeMillis(), null));
        boolean expires = random.nextInt(4) == 0;
        if (expires) {
            events.add(events.removeLast().withTtl(SHORT_TTL));
        }
        List<CounterEvent> deliveries = new ArrayList<>(events);
        deliveries.add(events.get(random.nextInt(STREAM_LENGTH)));
        Collections.shuffle(deliveries, random);
        runForEach(deliveries, event -> deliverEvent(id, event));
        int score = 0;
        for (CounterEvent event : events.subList(1, STREAM_LENGTH)) {
            score = event.applyTo(score);
        }
        expectScore(id, events.getFirst().applyTo(0) + (expires ? 0 : score), deliveries.toString());
    }

    /** Concurrent updates of different features both survive, and no earlier event undoes a deletion. */
    private void deliverWithoutTimes(long id, RandomGenerator random) {
        CounterEvent write = CounterEvent.create(Kind.WRITE, System.currentTimeMillis() - 60_000, random);
        // A failed attempt may still apply later, and would tie with the acknowledged one.
        if (!sendEvent(id, write).isSuccessful()) {
            return;
        }
        CounterEvent likes = CounterEvent.create(Kind.UPDATE_LIKES, null, random);
        CounterEvent shares = CounterEvent.create(Kind.UPDATE_SHARES, null, random);
        runForEach(List.of(likes, shares), event -> deliverEvent(id, event));
        if (random.nextBoolean()) {
            expectScore(
                    id, CounterEvent.computeScore(List.of(write, likes, shares)), "concurrent updates without times");
        } else {
            List.of(CounterEvent.create(Kind.DELETE, null, random), write, likes)
                    .forEach(event -> deliverEvent(id, event));
            expectScore(id, ABSENT, "a deletion without a time, an earlier write and an update");
        }
    }

    /** The group expires, or does not because its TTL is long or it is written again. */
    private void deliverWithTtl(long id, RandomGenerator random) {
        CounterEvent write = CounterEvent.create(Kind.WRITE, null, random);
        if (!sendEvent(id, write.withTtl(SHORT_TTL)).isSuccessful()) {
            return;
        }
        if (random.nextBoolean()) {
            CounterEvent rewrite = random.nextBoolean() ? write : write.withTtl(LONG_TTL);
            // The second write races with the expiry of the first.
            sleepFor(SHORT_TTL.multipliedBy(random.nextInt(150)).dividedBy(100));
            deliverEvent(id, rewrite);
            expectScore(id, CounterEvent.computeScore(List.of(write)), "a short TTL, then " + rewrite);
            return;
        }
        sleepFor(SHORT_TTL.dividedBy(2));
        Workload.ROOTS.forEach(root -> readScores(root, List.of(id)));
        sleepFor(SHORT_TTL.dividedBy(2).plus(MAX_EXPIRY_DELAY));
        for (String root : Workload.ROOTS) {
            if (readScores(root, List.of(id))[0] > ABSENT) {
                reportViolation("%s used candidate %d at %s, 2 s after its expiry"
                        .formatted(root, id, StoreHistory.formatTime(System.nanoTime())));
            }
        }
        expectScore(id, ABSENT, "a short TTL");
    }

    /** Returns a write and then events of {@code kinds}, with increasing times in the last minute. */
    private static List<CounterEvent> createEvents(List<Kind> kinds, RandomGenerator random) {
        long firstTimeMillis = System.currentTimeMillis() / 1000 * 1000 - 60_000;
        return IntStream.range(0, STREAM_LENGTH)
                .mapToObj(index -> CounterEvent.create(
                        index == 0 ? Kind.WRITE : kinds.get(random.nextInt(kinds.size())),
                        firstTimeMillis + index,
                        random))
                .toList();
    }

    private void deliverEvent(long id, CounterEvent event) {
        if (!waitUntil(() -> sendEvent(id, event).isSuccessful(), DELIVERY_TIMEOUT)) {
            throw new IllegalStateException("%s was not acknowledged: %s".formatted(event, sendEvent(id, event)));
        }
    }

    private Call sendEvent(long id, CounterEvent event) {
        String root = Workload.ROOTS.get(callCount.getAndIncrement() % Workload.ROOTS.size());
        return client.sendPost(root, event.getPath(), event.createBody(id));
    }

    private void expectScore(long id, int score, String description) {
        expectations.add(new Expectation(id, new AtomicInteger(score), description, System.nanoTime()));
    }

    private boolean auditBatch(List<Expectation> batch) {
        int[] scores = readScores(
                ClusterAccess.AUDIT_ROOT, batch.stream().map(Expectation::id).toList());
        if (IntStream.of(scores).anyMatch(score -> score == Read.FAILED)) {
            return false;
        }
        for (int index = 0; index < scores.length; index++) {
            Expectation expected = batch.get(index);
            expected.score.compareAndSet(FIRST_AUDITED_SCORE, scores[index]);
            if (scores[index] != expected.score.get()) {
                reportViolation("candidate %d has %s, expected %s since %s, after %s"
                        .formatted(
                                expected.id,
                                CounterEvent.describeScore(scores[index]),
                                CounterEvent.describeScore(expected.score.get()),
                                StoreHistory.formatTime(expected.nanos),
                                expected.description));
            }
        }
        return true;
    }

    private int[] readScores(String root, List<Long> ids) {
        Call call = client.sendScoreRequest(root, EntityRange.USERS.firstId(), ids, List.of(CounterEvent.PARTITION));
        return Read.parseStamps(
                call.isSuccessful()
                        ? JsonText.parse(call.body()).path("results").get(0)
                        : null,
                ids.size());
    }

    private void reportViolation(String message) {
        violations.accept(new Violation(StorePromise.EVENT_ORDER, message));
    }
}
