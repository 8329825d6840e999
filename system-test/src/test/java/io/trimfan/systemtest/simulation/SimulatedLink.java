package io.trimfan.systemtest.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.trimfan.leaf.ShadowTimeLimit;
import io.trimfan.transport.Frame;
import io.trimfan.transport.Link;
import io.trimfan.transport.LinkListener;
import io.trimfan.transport.Message;
import io.trimfan.transport.Message.Refusal;
import io.trimfan.transport.MessageCodec;
import io.trimfan.transport.ProtocolException;
import io.trimfan.transport.Scheduler;
import java.util.random.RandomGenerator;

/** One end of a connection that carries really encoded frames, in order, each with its own random delay. */
final class SimulatedLink implements Link {
    private static final long PROGRESS_INTERVAL_NANOS = MILLISECONDS.toNanos(12);

    private final EventQueue events;
    private final RandomGenerator random;
    private final SimulatedProcess process;
    private final LinkListener listener;
    private SimulatedLink peer;
    private long lastDeliveryNanos;
    private long shadowLimitNanos;
    private int timeoutMicros;
    /** How long the latest delivery waited for the process. */
    private long queueNanos;

    private boolean closed;
    private boolean hasSentWelcome;

    private SimulatedLink(EventQueue events, RandomGenerator random, SimulatedProcess process, LinkListener listener) {
        this.events = events;
        this.random = random;
        this.process = process;
        this.listener = listener;
        process.links.add(this);
        process.execute(() -> listener.onOpen(this));
    }

    static void connect(
            EventQueue events,
            RandomGenerator random,
            SimulatedProcess root,
            LinkListener rootListener,
            SimulatedProcess leaf,
            LinkListener leafListener) {
        SimulatedLink rootEnd = new SimulatedLink(events, random, root, rootListener);
        rootEnd.peer = new SimulatedLink(events, random, leaf, leafListener);
        rootEnd.peer.peer = rootEnd;
    }

    @Override
    public int send(Message message) {
        int scoringNanos = message instanceof Message.ScoreReply reply
                ? (int) (process.scoringNanos.applyAsLong(reply.version())
                        + process.rowScoringNanos * reply.scores().length)
                : 0;
        boolean isShadow = message instanceof Message.ScoreReply reply && process.isShadowVersion.test(reply.version());
        if (message instanceof Message.ScoreReply && !isShadow) {
            process.userTimeouts.addSample(timeoutMicros);
        }
        if (isShadow && scoringNanos > shadowLimitNanos) {
            // Stands in for the leaf's own interruption, which needs a clock that advances while it scores.
            consumeFrameCpu(shadowLimitNanos);
            return send(new Message.Rejection(
                    ((Message.ScoreReply) message).requestId(), Message.RejectionReason.NOT_SERVING));
        }
        ByteBuf frame = MessageCodec.encode(
                        message instanceof Message.ScoreReply reply ? setTimes(reply, scoringNanos) : message)
                .joinBuffers();
        ByteBuf bytes = Unpooled.buffer().writeBytes(frame);
        frame.release();
        hasSentWelcome |= message instanceof Message.Welcome;
        boolean corrupt = process.corruptNextFrame;
        if (corrupt) {
            process.corruptNextFrame = false;
            int index = random.nextInt(bytes.readableBytes());
            bytes.setByte(index, bytes.getByte(index) ^ (1 << random.nextInt(Byte.SIZE)));
        }
        if (message instanceof Message.ScoreRequest) {
            lastDeliveryNanos =
                    Math.max(lastDeliveryNanos, process.consumeFrameCpu(process.byteCpuNanos * bytes.readableBytes()));
        } else if (message instanceof Message.ScoreReply) {
            consumeFrameCpu(scoringNanos);
        }
        if (peer.process.crashed) {
            peer.close();
        }
        if (!closed) {
            long sentNanos = events.getNanoTime();
            Runnable delivery = () -> scheduleDelivery(() -> peer.receiveFrame(bytes, corrupt, sentNanos));
            if (process.uplink == null) {
                delivery.run();
            } else {
                process.uplink.sendBytes(this, bytes.readableBytes(), delivery);
            }
        }
        return bytes.readableBytes();
    }

    private void consumeFrameCpu(long scoringNanos) {
        long endNanos = process.consumeFrameCpu(scoringNanos);
        for (long nanos = endNanos - scoringNanos + PROGRESS_INTERVAL_NANOS;
                nanos < endNanos;
                nanos += PROGRESS_INTERVAL_NANOS) {
            for (SimulatedLink link : process.links) {
                link.sendProgressAt(nanos);
            }
        }
        lastDeliveryNanos = Math.max(lastDeliveryNanos, endNanos);
    }

    /** Stands in for the leaf's own reports, which need a clock that advances while it scores. */
    private void sendProgressAt(long nanos) {
        if (hasSentWelcome) {
            lastDeliveryNanos = Math.max(lastDeliveryNanos, nanos);
            send(new Message.Progress());
        }
    }

    /** The simulated clock stands still while a leaf scores, so the leaf cannot measure these. */
    private Message setTimes(Message.ScoreReply reply, int scoringNanos) {
        return new Message.ScoreReply(
                reply.requestId(),
                reply.model(),
                reply.version(),
                reply.signatureId(),
                reply.scores(),
                reply.outputNames(),
                scoringNanos,
                Ints.saturatedCast(queueNanos),
                reply.requiredBytes());
    }

    /** Holds back what this end sends, as TCP does until it has retransmitted a lost packet. */
    void stallMillis(long millis) {
        lastDeliveryNanos = Math.max(lastDeliveryNanos, events.getNanoTime() + MILLISECONDS.toNanos(millis));
    }

    @Override
    public boolean isLocal() {
        return false;
    }

    @Override
    public boolean isWritable() {
        return true;
    }

    @Override
    public Scheduler getScheduler() {
        return process;
    }

    @Override
    public void close() {
        close(null);
    }

    private void close(Throwable cause) {
        if (!closed) {
            closed = true;
            process.links.remove(this);
            process.execute(() -> listener.onClose(cause));
            scheduleDelivery(peer::close);
        }
    }

    // Only corruption and a refused handshake may fail a link. Any other exception fails the test.
    private void receiveFrame(ByteBuf bytes, boolean corrupt, long sentNanos) {
        if (closed) {
            return;
        }
        Message message = null;
        try {
            // On a real connection, a corrupt header length is satisfied by the bytes of later frames.
            Frame frame = Frame.read(corrupt ? bytes.writeZero(64) : bytes, Frame.MAX_BODY_LENGTH);
            message = MessageCodec.decode(frame);
            assertThat(corrupt).as("a corrupt frame was accepted").isFalse();
            if (message instanceof Message.ScoreRequest request) {
                timeoutMicros = request.timeoutMicros();
                shadowLimitNanos = ShadowTimeLimit.computeLimitNanos(
                        request.timeoutMicros(), process.userTimeouts, events.getNanoTime() - sentNanos);
            }
            process.messageObserver.accept(peer.process.name, message);
            process.frameObserver.accept(message, frame.getLength());
            listener.onMessage(message, frame.getLength());
        } catch (ProtocolException e) {
            if (!corrupt && !(message instanceof Refusal)) {
                throw e;
            }
            close(e);
        }
    }

    private void scheduleDelivery(Runnable action) {
        long latencyNanos = process.hasLatencyOutliers && random.nextInt(200) == 0
                ? random.nextLong(15_000_000)
                : random.nextLong(50_000, 1_000_000);
        long sendNanos = Math.max(
                events.getNanoTime(),
                Math.max(process.getReconnectNanos(peer.process), peer.process.getReconnectNanos(process)));
        long delayMillis =
                process.sendDelayMillis + (process.name.startsWith("publisher") ? peer.process.streamDelayMillis : 0);
        lastDeliveryNanos = Math.max(lastDeliveryNanos, sendNanos + latencyNanos + MILLISECONDS.toNanos(delayMillis));
        long arrivalNanos = lastDeliveryNanos;
        peer.process.runAt(arrivalNanos, () -> {
            peer.queueNanos = events.getNanoTime() - arrivalNanos;
            action.run();
        });
    }
}
