package io.trimfan.systemtest.storecheck;

import static io.trimfan.systemtest.blackbox.Threads.sleepFor;
import static io.trimfan.systemtest.blackbox.Threads.waitUntil;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toMap;

import io.trimfan.systemtest.blackbox.Call;
import io.trimfan.systemtest.storecheck.StoreHistory.Register;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Open-loop scoring requests, and writers that each wait for one call at a time, as pipelines do. */
final class Workload {
    static final List<String> ROOTS = List.of("r0", "r1");

    private static final int REQUEST_INTERVAL_MILLIS = 20;
    private static final int HOT_CANDIDATE_COUNT = 32;
    private static final int COLD_CANDIDATE_COUNT = 4;
    private static final int WRITER_COUNT = 3;
    private static final Duration WRITE_INTERVAL = Duration.ofMillis(100);
    private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(100);

    /** The second change of an archive entity follows the first by this many entities, or about 10 s. */
    private static final int ARCHIVE_DISTANCE = 1000;

    private final StoreClient client;
    private final EventCheck eventCheck;
    private final List<Long> probeIds;
    private final SplittableRandom seeds;
    private final AtomicLong nextArchiveId = new AtomicLong(EntityRange.ARCHIVE.firstId());

    /** Every request asks for these, and writers return to them, so that changes race with fetches. */
    private final AtomicLongArray recentlyChangedIds = new AtomicLongArray(4);

    private volatile boolean isRunning;

    Workload(StoreClient client, EventCheck eventCheck, int shardCount, SplittableRandom seeds) {
        this.client = client;
        this.eventCheck = eventCheck;
        this.seeds = seeds;
        probeIds = List.copyOf(EntityRange.PROBES.listIds().stream()
                .collect(toMap(id -> new Register(Group.CONTENT, id).computeShard(shardCount), id -> id, Math::min))
                .values());
        for (int index = 0; index < recentlyChangedIds.length(); index++) {
            recentlyChangedIds.set(index, EntityRange.HOT.firstId());
        }
    }

    /** Waits until the roots accept writes of the check's groups, since they read the catalog asynchronously. */
    void waitForCatalog() {
        for (String root : ROOTS) {
            if (!waitUntil(
                    () -> client.writeRows(root, List.of(Group.CONTENT), probeIds)
                            .isSuccessful(),
                    CATALOG_TIMEOUT)) {
                throw new IllegalStateException("%s accepted no write within %d s: %s"
                        .formatted(
                                root,
                                CATALOG_TIMEOUT.toSeconds(),
                                client.writeRows(root, List.of(Group.CONTENT), probeIds)));
            }
        }
    }

    void backfillRows() {
        backfillRange(List.of(Group.PROFILE), EntityRange.USERS);
        backfillRange(Group.CANDIDATE_GROUPS, EntityRange.HOT);
        backfillRange(Group.CANDIDATE_GROUPS, EntityRange.COLD);
    }

    /** Runs {@code action} under load, and returns once every call has ended. */
    void runUnderLoad(Runnable action) {
        Queue<Future<?>> tasks = new ConcurrentLinkedQueue<>();
        isRunning = true;
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
                ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            for (int index = 0; index < WRITER_COUNT; index++) {
                tasks.add(startWriter(threads, WRITE_INTERVAL, this::changeReadEntities));
                tasks.add(startWriter(threads, WRITE_INTERVAL, this::changeArchive));
                tasks.add(startWriter(threads, WRITE_INTERVAL, eventCheck::deliverStream));
            }
            for (String root : ROOTS) {
                for (long id : probeIds) {
                    tasks.add(startWriter(
                            threads, PROBE_INTERVAL, _ -> client.writeRows(root, List.of(Group.CONTENT), List.of(id))));
                }
            }
            RandomGenerator random = seeds.split();
            Future<?> _ = timer.scheduleAtFixedRate(
                    () -> tasks.add(threads.submit(createRequest(random))), 0, REQUEST_INTERVAL_MILLIS, MILLISECONDS);
            try {
                action.run();
            } finally {
                isRunning = false;
            }
        }
        tasks.stream()
                .filter(task -> task.state() == Future.State.FAILED)
                .findFirst()
                .ifPresent(task -> {
                    throw new IllegalStateException("a client failed: " + task.exceptionNow(), task.exceptionNow());
                });
    }

    private void backfillRange(List<Group> groups, EntityRange range) {
        range.listIds().stream().gather(Gatherers.windowFixed(500)).forEach(ids -> {
            Call call = client.writeRows(ROOTS.getFirst(), groups, ids);
            if (!call.isSuccessful()) {
                throw new IllegalStateException("the backfill failed: " + call);
            }
        });
    }

    private Future<?> startWriter(ExecutorService threads, Duration interval, Consumer<RandomGenerator> step) {
        RandomGenerator random = seeds.split();
        return threads.submit(() -> {
            while (isRunning) {
                step.accept(random);
                sleepFor(Duration.ofNanos(random.nextLong(2 * interval.toNanos())));
            }
        });
    }

    private Runnable createRequest(RandomGenerator random) {
        List<Long> ids = new ArrayList<>();
        for (int index = 0; index < recentlyChangedIds.length(); index++) {
            ids.add(recentlyChangedIds.get(index));
        }
        Stream.generate(() -> EntityRange.HOT.drawSkewedId(random))
                .limit(HOT_CANDIDATE_COUNT)
                .forEach(ids::add);
        Stream.generate(() -> EntityRange.COLD.drawId(random))
                .limit(COLD_CANDIDATE_COUNT)
                .forEach(ids::add);
        String root = drawRoot(random);
        long userId = EntityRange.USERS.drawId(random);
        return () -> client.scoreCandidates(root, userId, ids, false);
    }

    private void changeReadEntities(RandomGenerator random) {
        if (random.nextInt(10) == 0) {
            applyRandomChange(List.of(Group.PROFILE), List.of(EntityRange.USERS.drawId(random)), random);
            return;
        }
        int index = random.nextInt(recentlyChangedIds.length());
        if (random.nextInt(3) > 0) {
            recentlyChangedIds.set(index, EntityRange.HOT.drawSkewedId(random));
        }
        applyRandomChange(Group.CANDIDATE_GROUPS, List.of(recentlyChangedIds.get(index)), random);
    }

    private void changeArchive(RandomGenerator random) {
        int count = random.nextBoolean() ? 1 : random.nextInt(2, 9);
        long firstId = nextArchiveId.getAndAdd(count);
        List<Long> ids = LongStream.range(firstId, firstId + count).boxed().toList();
        client.writeRows(drawRoot(random), Group.CANDIDATE_GROUPS, ids);
        if (EntityRange.ARCHIVE.contains(firstId - ARCHIVE_DISTANCE) && random.nextBoolean()) {
            List<Long> olderIds = ids.stream().map(id -> id - ARCHIVE_DISTANCE).toList();
            applyRandomChange(Group.CANDIDATE_GROUPS, olderIds, random);
        }
    }

    private void applyRandomChange(List<Group> groups, List<Long> ids, RandomGenerator random) {
        String root = drawRoot(random);
        switch (random.nextInt(6)) {
            case 0 -> client.deleteEntities(root, groups, ids);
            case 1, 2 -> client.writeRows(root, List.of(groups.get(random.nextInt(groups.size()))), ids);
            default -> client.writeRows(root, groups, ids);
        }
    }

    private static String drawRoot(RandomGenerator random) {
        return ROOTS.get(random.nextInt(ROOTS.size()));
    }
}
