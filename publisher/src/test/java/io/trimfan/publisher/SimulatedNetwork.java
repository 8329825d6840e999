package io.trimfan.publisher;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.trimfan.transport.Connector;
import io.trimfan.transport.Frame;
import io.trimfan.transport.Link;
import io.trimfan.transport.LinkListener;
import io.trimfan.transport.Message;
import io.trimfan.transport.MessageCodec;
import io.trimfan.transport.ProtocolException;
import io.trimfan.transport.Scheduler;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Processes with clocks of their own, and connections that carry really encoded frames, all driven by one seed. */
final class SimulatedNetwork {
    private record Event(long nanos, long sequence, Runnable action) {}

    final SplittableRandom random;

    /** What the listeners have thrown. A real link closes instead. */
    final List<ProtocolException> protocolFailures = new ArrayList<>();

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::sequence));
    private final Map<String, Node> nodeByAddress = new HashMap<>();
    private long nowNanos;
    private long eventCount;

    SimulatedNetwork(long seed) {
        random = new SplittableRandom(seed);
    }

    long getNanoTime() {
        return nowNanos;
    }

    void scheduleAfter(long delayNanos, Runnable action) {
        events.add(new Event(nowNanos + delayNanos, eventCount++, action));
    }

    void runForMillis(long millis) {
        long endNanos = nowNanos + MILLISECONDS.toNanos(millis);
        while (!events.isEmpty() && events.element().nanos <= endNanos) {
            Event event = events.remove();
            nowNanos = event.nanos;
            event.action.run();
        }
        nowNanos = endNanos;
    }

    /** Returns the milliseconds that it took. */
    long runUntil(BooleanSupplier condition, long timeoutMillis) {
        for (long millis = 0; millis <= timeoutMillis; millis += 10) {
            if (condition.getAsBoolean()) {
                return millis;
            }
            runForMillis(10);
        }
        throw new AssertionError("the condition is still false after %d ms".formatted(timeoutMillis));
    }

    /** One run of a process. It replaces any earlier one at its address. */
    final class Node implements Scheduler, Connector {
        final String address;
        final long clockOffsetNanos = random.nextLong(-(1L << 50), 1L << 50);
        final List<Endpoint> endpoints = new ArrayList<>();
        Supplier<LinkListener> listenerFactory;
        long maxLatencyNanos = MILLISECONDS.toNanos(2);

        /** The time that each byte to this node takes on its connection. */
        long byteNanos;

        long receivedBytes;
        long receivedFrameCount;
        boolean crashed;

        /** No connection of this node delivers anything, in either direction. */
        boolean isolated;

        boolean isolatedFromStore;

        /** Nothing arrives from the nodes at these addresses. */
        List<String> unreachableAddresses = List.of();

        private boolean paused;
        private final Queue<Runnable> heldTasks = new ArrayDeque<>();

        Node(String address) {
            this.address = address;
            nodeByAddress.put(address, this);
        }

        @Override
        public long getNanoTime() {
            return nowNanos + clockOffsetNanos;
        }

        @Override
        public void execute(Runnable task) {
            scheduleAfter(0, () -> runTask(task));
        }

        @Override
        public ScheduledTask schedule(long delayNanos, Runnable task) {
            boolean[] cancelled = {false};
            scheduleAfter(
                    delayNanos,
                    () -> runTask(() -> execute(() -> {
                        if (!cancelled[0]) {
                            task.run();
                        }
                    })));
            return () -> cancelled[0] = true;
        }

        @Override
        public void connect(String peerAddress, LinkListener listener) {
            Node peer = nodeByAddress.get(peerAddress);
            if (peer == null || peer.crashed || peer.isolated || isolated) {
                long delayMillis = isolated || (peer != null && peer.isolated) ? 2000 : 1;
                schedule(MILLISECONDS.toNanos(delayMillis), () -> listener.onClose(new IOException("unreachable")));
                return;
            }
            Endpoint client = new Endpoint(this, listener);
            client.peer = new Endpoint(peer, peer.listenerFactory.get());
            client.peer.peer = client;
        }

        void setPaused(boolean isPaused) {
            paused = isPaused;
            while (!paused && !heldTasks.isEmpty()) {
                runTask(heldTasks.remove());
            }
        }

        void crash() {
            crashed = true;
            resetConnections();
        }

        /** Frames in flight are lost. */
        void resetConnections() {
            for (Endpoint endpoint : List.copyOf(endpoints)) {
                endpoint.close();
                if (!isolated) {
                    endpoint.peer.close();
                }
            }
        }

        private void runTask(Runnable task) {
            if (paused) {
                heldTasks.add(task);
            } else if (!crashed) {
                task.run();
            }
        }
    }

    /** One end of a connection. */
    final class Endpoint implements Link {
        private final Node node;
        private final LinkListener listener;
        private final Queue<Runnable> deliveries = new ArrayDeque<>();
        private Endpoint peer;
        private long lastDeliveryNanos;
        private boolean closed;

        private Endpoint(Node node, LinkListener listener) {
            this.node = node;
            this.listener = listener;
            node.endpoints.add(this);
            node.execute(() -> listener.onOpen(this));
        }

        @Override
        public int send(Message message) {
            ByteBuf frame = MessageCodec.encode(message).joinBuffers();
            ByteBuf bytes = Unpooled.buffer(frame.readableBytes()).writeBytes(frame);
            frame.release();
            if (!closed) {
                scheduleDelivery(bytes.readableBytes(), () -> peer.receiveFrame(bytes));
            }
            return bytes.readableBytes();
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public boolean isLocal() {
            return false;
        }

        @Override
        public Scheduler getScheduler() {
            return node;
        }

        @Override
        public void close() {
            if (!closed) {
                closed = true;
                node.endpoints.remove(this);
                node.execute(() -> listener.onClose(null));
                scheduleDelivery(0, peer::close);
            }
        }

        private void scheduleDelivery(int byteCount, Runnable delivery) {
            long latencyNanos = random.nextLong(1, Math.max(node.maxLatencyNanos, peer.node.maxLatencyNanos));
            lastDeliveryNanos = Math.max(lastDeliveryNanos, nowNanos + latencyNanos) + byteCount * peer.node.byteNanos;
            deliveries.add(delivery);
            scheduleAfter(lastDeliveryNanos - nowNanos, this::deliverNext);
        }

        private void deliverNext() {
            if (node.isolated || peer.node.isolated || peer.node.unreachableAddresses.contains(node.address)) {
                scheduleAfter(MILLISECONDS.toNanos(200), this::deliverNext);
            } else {
                peer.node.runTask(deliveries.remove());
            }
        }

        private void receiveFrame(ByteBuf bytes) {
            if (!closed) {
                Frame frame = Frame.read(bytes, Frame.MAX_BODY_LENGTH);
                node.receivedBytes += frame.getLength();
                node.receivedFrameCount++;
                try {
                    listener.onMessage(MessageCodec.decode(frame), frame.getLength());
                } catch (ProtocolException e) {
                    protocolFailures.add(e);
                    close();
                }
            }
        }
    }
}
