package io.trimfan.bench.run;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import io.trimfan.bench.history.TrialClock;
import io.trimfan.bench.workload.Event;
import io.trimfan.bench.workload.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Carries out one trial's events on time. Each model has its own thread, so a backfill delays only its own model. */
final class EventRunner {
    private static final int FILE_ORDER_TIMEOUT_SECONDS = 2;

    private final RolloutRunner rollouts;
    private final ConvergenceWatcher watcher;
    private final Consumer<Event.Fault> faultHandler;
    private final Consumer<Event.Writes> writeHandler;
    private final Consumer<Event.Steal> stealHandler;
    private final List<CompletableFuture<?>> backgroundEvents = new ArrayList<>();
    private final Map<Integer, CompletableFuture<?>> lastEventByModel = new HashMap<>();
    private final List<String> errors = new CopyOnWriteArrayList<>();

    EventRunner(
            RolloutRunner rollouts,
            ConvergenceWatcher watcher,
            Consumer<Event.Fault> faultHandler,
            Consumer<Event.Writes> writeHandler,
            Consumer<Event.Steal> stealHandler) {
        this.stealHandler = stealHandler;
        this.writeHandler = writeHandler;
        this.rollouts = rollouts;
        this.watcher = watcher;
        this.faultHandler = faultHandler;
    }

    /** Runs the events that fall within the traffic, and returns a message for each that failed. */
    List<String> runEvents(Workload workload, TrialClock clock) {
        BooleanSupplier mayRetry = clock::isRunning;
        PeekingIterator<Event> events =
                Iterators.peekingIterator(workload.events().iterator());
        while (events.hasNext() && clock.waitForSecond(events.peek().atSeconds())) {
            Event event = events.next();

            switch (event) {
                case Event.Rollout rollout ->
                    startRollout(
                            rollout, mayRetry, events.hasNext() && events.peek().atSeconds() == event.atSeconds());
                case Event.Fault fault -> runEvent(fault, () -> faultHandler.accept(fault));
                case Event.Writes writes -> startEvent(writes, () -> writeHandler.accept(writes));
                case Event.Steal steal -> startEvent(steal, () -> stealHandler.accept(steal));
                case Event.ShiftPopularity _ -> {
                    // The request generator derives the popularity order from the time.
                }
            }
        }
        lastEventByModel.values().forEach(CompletableFuture::join);
        backgroundEvents.forEach(CompletableFuture::join);
        return errors;
    }

    private void startEvent(Event event, Runnable action) {
        backgroundEvents.add(CompletableFuture.runAsync(
                () -> runEvent(event, action), Thread.ofPlatform().name("event").daemon()::start));
    }

    private void startRollout(Event.Rollout event, BooleanSupplier mayRetry, boolean nextEventIsSimultaneous) {
        CompletableFuture<?> previous = lastEventByModel.getOrDefault(event.model(), CompletableFuture.allOf());
        boolean isDelayed = !previous.isDone() || (event instanceof Event.Canary canary && canary.newFeatures());
        CompletableFuture<?> current = previous.thenRunAsync(
                () -> runEvent(event, () -> rollouts.runEvent(event, mayRetry).ifPresent(watcher::addRollout)),
                Thread.ofPlatform().name("rollout").daemon()::start);
        lastEventByModel.put(event.model(), current);
        if (nextEventIsSimultaneous && !isDelayed) {
            current.thenApply(_ -> true)
                    .completeOnTimeout(false, FILE_ORDER_TIMEOUT_SECONDS, SECONDS)
                    .join();
        }
    }

    private void runEvent(Event event, Runnable action) {
        try {
            action.run();
        } catch (RuntimeException e) {
            errors.add("event %s failed: %s".formatted(event, e));
        }
    }
}
