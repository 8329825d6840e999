package io.trimfan.systemtest.promises;

import static io.trimfan.systemtest.blackbox.Threads.sleepFor;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.trimfan.systemtest.blackbox.Call;
import io.trimfan.systemtest.blackbox.NodeProcess;
import io.trimfan.systemtest.promises.History.Exchange;
import io.trimfan.systemtest.promises.ZonedCluster.Role;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/**
 * Sends one root more large requests than it can answer. Each must be refused with 429, or answered correctly and in
 * time. The root is confined to one core meanwhile, so that the client that measures it has CPU time left.
 */
final class OverloadFault {
    private static final int REQUEST_COUNT = 6000;
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(3);
    private static final int CANDIDATE_COUNT = 3000;
    private static final int DISTINCT_REQUEST_COUNT = 32;

    /** Checking a response costs far more than answering it, so the history gets a sample. */
    private static final int RECORDED_RESPONSE_INTERVAL = 20;

    private static final int REFUSAL_STATUS = 429;

    private OverloadFault() {}

    static void overloadRoot(FaultContext context) {
        NodeProcess root = context.drawNode(Role.ROOT).getFirst();
        long deadlineNanos = MILLISECONDS.toNanos(context.load().options().deadlineMillis());
        Queue<Call> calls = new ConcurrentLinkedQueue<>();
        // The roots share the leaves, so the others are not promised complete responses either.
        context.recordOutage(
                "overload of " + root,
                List.of(History.OVERLOAD),
                () -> root.runOnOneCore(() -> sendRequests(context, root.toString(), calls)));
        Map<Integer, Long> countByStatus = calls.stream().collect(groupingBy(Call::status, TreeMap::new, counting()));
        long startNanos = calls.stream().mapToLong(Call::startNanos).min().orElseThrow();
        List<Call> lateCalls = calls.stream()
                .filter(call -> call.endNanos() - call.startNanos() > deadlineNanos)
                .toList();
        Map<Long, Long> lateAnswersBySecond = lateCalls.stream()
                .filter(Call::isSuccessful)
                .collect(groupingBy(
                        call -> Duration.ofNanos(call.startNanos() - startNanos).toSeconds(),
                        TreeMap::new,
                        counting()));
        String message =
                "the overload's calls by status are %s; the answers took %s, the refusals %s; late answers by second: %s"
                        .formatted(
                                countByStatus,
                                formatLatencies(calls, 200),
                                formatLatencies(calls, REFUSAL_STATUS),
                                lateAnswersBySecond);
        History.printEvent(message);
        if (!List.copyOf(countByStatus.keySet()).equals(List.of(200, REFUSAL_STATUS))) {
            context.addViolation(
                    Promise.AVAILABILITY, message + ", expected both answers and refusals, and nothing else");
        }
        if (lateCalls.stream().filter(Call::isSuccessful).count()
                > HistoryCheck.MAX_INCOMPLETE_FRACTION * REQUEST_COUNT) {
            context.addViolation(Promise.DEADLINE, message);
        }
    }

    private static String formatLatencies(Queue<Call> calls, int status) {
        long[] millis = calls.stream()
                .filter(call -> call.status() == status)
                .mapToLong(call ->
                        Duration.ofNanos(call.endNanos() - call.startNanos()).toMillis())
                .sorted()
                .toArray();
        return millis.length == 0
                ? "no time"
                : "%d ms (p50) and %d ms (p99)".formatted(millis[millis.length / 2], millis[millis.length * 99 / 100]);
    }

    private static void sendRequests(FaultContext context, String root, Queue<Call> calls) {
        int deadlineMillis = context.load().options().deadlineMillis();
        List<Request> requests = Stream.generate(() -> Request.generateRequest(context.random(), CANDIDATE_COUNT))
                .limit(DISTINCT_REQUEST_COUNT)
                .toList();
        List<String> bodies =
                requests.stream().map(request -> request.toBody(deadlineMillis)).toList();
        long startNanos = System.nanoTime();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int sentCount = 0; sentCount < REQUEST_COUNT; sentCount++) {
                int index = context.random().nextInt(requests.size());
                boolean isRecorded = context.random().nextInt(RECORDED_RESPONSE_INTERVAL) == 0;
                sleepFor(REQUEST_INTERVAL.multipliedBy(sentCount).minusNanos(System.nanoTime() - startNanos));
                executor.execute(() -> {
                    Call call = context.cluster().sendPost(root, "/v1/score", bodies.get(index));
                    calls.add(new Call(root, call.startNanos(), call.endNanos(), call.status(), ""));
                    if (isRecorded && call.isSuccessful()) {
                        context.getHistory().exchanges().add(new Exchange("overload", requests.get(index), call));
                    }
                });
            }
        }
    }
}
