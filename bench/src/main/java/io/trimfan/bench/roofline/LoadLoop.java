package io.trimfan.bench.roofline;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/** Drives one worker with one {@link Load}. Only the worker's event loop touches its state. */
final class LoadLoop {
    private final class Request {
        private final long startNanos = System.nanoTime();
        private int unansweredCount = partitionCount;

        void onReply() {
            if (--unansweredCount == 0) {
                onCompletion(System.nanoTime() - startNanos);
            }
        }
    }

    private final EventLoop eventLoop;
    private final RequestSender sender;
    private final int partitionCount;
    private final Load load;
    private final CompletableFuture<List<Double>> result = new CompletableFuture<>();
    private final List<Double> latencyMillis = new ArrayList<>();
    private boolean ended;
    private int openCount;

    LoadLoop(EventLoop eventLoop, RequestSender sender, int partitionCount, Load load) {
        this.eventLoop = eventLoop;
        this.sender = sender;
        this.partitionCount = partitionCount;
        this.load = load;
    }

    /** Returns the latency in milliseconds of each request that completed within the load's duration. */
    CompletableFuture<List<Double>> sendLoad() {
        var _ = eventLoop.schedule(
                () -> {
                    ended = true;
                    completeIfDrained();
                },
                (long) (load.seconds() * 1e9),
                NANOSECONDS);
        eventLoop.execute(() -> {
            for (int index = 0; index < load.concurrency(); index++) {
                sendRequest();
            }
            if (load.concurrency() == 0) {
                scheduleArrival(System.nanoTime());
            }
        });
        return result;
    }

    private void scheduleArrival(long previousNanos) {
        long arrivalNanos = previousNanos
                + (long) (1e9 / load.rate() * ThreadLocalRandom.current().nextExponential());
        var _ = eventLoop.schedule(
                () -> {
                    if (!ended) {
                        sendRequest();
                        scheduleArrival(arrivalNanos);
                    }
                },
                arrivalNanos - System.nanoTime(),
                NANOSECONDS);
    }

    private void sendRequest() {
        openCount++;
        sender.sendRequest(new Request()::onReply);
    }

    private void onCompletion(long latencyNanos) {
        openCount--;
        if (ended) {
            completeIfDrained();
            return;
        }
        latencyMillis.add(latencyNanos / 1e6);
        if (load.concurrency() > 0) {
            sendRequest();
        }
    }

    private void completeIfDrained() {
        if (openCount == 0) {
            result.complete(latencyMillis);
        }
    }
}
