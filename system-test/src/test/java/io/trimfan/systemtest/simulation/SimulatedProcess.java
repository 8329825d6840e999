package io.trimfan.systemtest.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.trimfan.core.LowQuantile;
import io.trimfan.leaf.ShadowTimeLimit;
import io.trimfan.transport.Message;
import io.trimfan.transport.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/** One life of a node, with its own clock origin. It can be paused, crashed, slowed and cut off. */
final class SimulatedProcess implements Scheduler {
    final String name;
    final List<SimulatedLink> links = new ArrayList<>();
    long sendDelayMillis;

    /** Delays what publishers send to this process. */
    long streamDelayMillis;
    /** Delays every scheduled task, as an event loop that is short of CPU does. */
    long timerDelayMillis;
    /** Limits the bandwidth of all that the process sends, unless it is null. */
    SimulatedUplink uplink;

    /** The CPU time of each score request or reply that the process sends. */
    long frameCpuNanos;

    /** The CPU time that a root takes in addition for each byte of a score request. */
    long byteCpuNanos;

    /** The CPU time that a leaf takes to score one frame with a version. */
    ToLongFunction<String> scoringNanos = _ -> 0;
    /** The CPU time that a leaf takes in addition for each row. */
    long rowScoringNanos;

    /** Whether a leaf scores a version as a shadow. */
    Predicate<String> isShadowVersion = _ -> false;

    /** Stands in for a leaf's own estimate, by which it interrupts a shadow. */
    final LowQuantile userTimeouts = ShadowTimeLimit.createUserTimeouts();

    boolean registryReachable = true;
    /** Whether a publisher's reads and feed work. */
    boolean storeReachable = true;

    boolean crashed;
    /** Whether an occasional frame is delayed past the hedge delay. */
    boolean hasLatencyOutliers = true;
    /** Flips a bit in the next frame that the process sends. */
    boolean corruptNextFrame;

    /** Receives each message just before the process handles it, with the name of its sender. */
    BiConsumer<String, Message> messageObserver = (_, _) -> {};

    /** Receives each message that has arrived, with its length on the link. */
    ObjIntConsumer<Message> frameObserver = (_, _) -> {};

    private final EventQueue events;
    private final Map<String, Long> reconnectNanosByPeer = new HashMap<>();
    private long clockOffsetNanos;
    private final Queue<Runnable> runQueue = new ArrayDeque<>();
    private long resumeNanos;
    private long reconnectNanos;

    SimulatedProcess(String name, EventQueue events, RandomGenerator random) {
        this.name = name;
        this.events = events;
        clockOffsetNanos = random.nextLong();
    }

    void pauseMillis(long millis) {
        resumeNanos = events.getNanoTime() + MILLISECONDS.toNanos(millis);
        events.scheduleAt(resumeNanos, this::runTasks);
    }

    /** Takes the CPU away, as a virtual machine's host does. Work in progress ends that much later. */
    void stealNanos(long nanos) {
        resumeNanos = Math.max(resumeNanos, events.getNanoTime()) + nanos;
        events.scheduleAt(resumeNanos, this::runTasks);
    }

    /** Keeps the process busy with one frame, and returns when that ends. */
    long consumeFrameCpu(long extraNanos) {
        if (frameCpuNanos + extraNanos == 0) {
            return events.getNanoTime();
        }
        resumeNanos = Math.max(resumeNanos, events.getNanoTime()) + frameCpuNanos + extraNanos;
        events.scheduleAt(resumeNanos, this::runTasks);
        return resumeNanos;
    }

    /** Steps this process's clock forward, as its peers see it when their own machines were suspended. */
    void advanceClockMillis(long millis) {
        clockOffsetNanos += MILLISECONDS.toNanos(millis);
    }

    /** Holds back traffic in both directions, as TCP does across a network partition. */
    void isolateMillis(long millis) {
        reconnectNanos = events.getNanoTime() + MILLISECONDS.toNanos(millis);
    }

    /** Like {@link #isolateMillis}, but only for the traffic with the processes of one name. */
    void isolateFromPeer(String peerName, long millis) {
        reconnectNanosByPeer.put(peerName, events.getNanoTime() + MILLISECONDS.toNanos(millis));
    }

    long getReconnectNanos() {
        return reconnectNanos;
    }

    long getReconnectNanos(SimulatedProcess peer) {
        return Math.max(reconnectNanos, reconnectNanosByPeer.getOrDefault(peer.name, 0L));
    }

    void crash() {
        crashed = true;
        List.copyOf(links).forEach(SimulatedLink::close);
    }

    /** Crashes without closing connections. The host is back at once, and resets each one when it next receives on it. */
    void losePower() {
        crashed = true;
    }

    void runAt(long nanos, Runnable task) {
        events.scheduleAt(nanos, () -> {
            runQueue.add(task);
            runTasks();
        });
    }

    @Override
    public long getNanoTime() {
        return events.getNanoTime() + clockOffsetNanos;
    }

    @Override
    public void execute(Runnable task) {
        runAt(events.getNanoTime(), task);
    }

    @Override
    public ScheduledTask schedule(long delayNanos, Runnable task) {
        AtomicBoolean cancelled = new AtomicBoolean();
        runAt(events.getNanoTime() + delayNanos + MILLISECONDS.toNanos(timerDelayMillis), () -> {
            if (!cancelled.get()) {
                task.run();
            }
        });
        return () -> cancelled.set(true);
    }

    private void runTasks() {
        while (!crashed && !runQueue.isEmpty() && events.getNanoTime() >= resumeNanos) {
            runQueue.remove().run();
        }
    }
}
