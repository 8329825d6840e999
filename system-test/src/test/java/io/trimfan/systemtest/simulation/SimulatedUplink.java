package io.trimfan.systemtest.simulation;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;

/** A network interface of limited bandwidth, which all connections of a process share. */
final class SimulatedUplink {
    private static final int PACKET_BYTES = 256;

    enum Discipline {
        /** One queue for all connections. */
        FIFO,
        /** One packet from each connection in turn, so that small frames overtake large ones. */
        FAIR
    }

    private record Packet(int byteCount, Runnable onSent) {}

    double bytesPerSecond = Double.POSITIVE_INFINITY;
    long sentBytes;

    private final EventQueue events;
    private final Discipline discipline;
    private final SequencedMap<Object, Queue<Packet>> queues = new LinkedHashMap<>();
    private boolean busy;

    SimulatedUplink(EventQueue events, Discipline discipline) {
        this.events = events;
        this.discipline = discipline;
    }

    /** Runs {@code onSent} when the last byte has left. */
    void sendBytes(Object connection, int byteCount, Runnable onSent) {
        Queue<Packet> queue =
                queues.computeIfAbsent(discipline == Discipline.FAIR ? connection : this, _ -> new ArrayDeque<>());
        int remainingBytes = byteCount;
        for (; remainingBytes > PACKET_BYTES; remainingBytes -= PACKET_BYTES) {
            queue.add(new Packet(PACKET_BYTES, () -> {}));
        }
        queue.add(new Packet(remainingBytes, onSent));
        if (!busy) {
            sendNextPacket();
        }
    }

    private void sendNextPacket() {
        Map.Entry<Object, Queue<Packet>> entry = queues.pollFirstEntry();
        busy = entry != null;
        if (entry == null) {
            return;
        }
        Packet packet = entry.getValue().remove();
        if (!entry.getValue().isEmpty()) {
            queues.putLast(entry.getKey(), entry.getValue());
        }
        sentBytes += packet.byteCount;
        events.scheduleAt(events.getNanoTime() + Math.round(1e9 * packet.byteCount / bytesPerSecond), () -> {
            packet.onSent.run();
            sendNextPacket();
        });
    }
}
