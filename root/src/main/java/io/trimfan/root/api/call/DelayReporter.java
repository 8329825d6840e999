package io.trimfan.root.api.call;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.UnknownFieldSet;
import com.linecorp.armeria.common.HttpHeaderNames;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.util.AsciiString;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.EventExecutor;
import io.trimfan.balance.ExcessDelay;
import java.util.Base64;
import java.util.List;

/**
 * Measures this root's {@link ExcessDelay}, which every response reports. Clients compare the roots' reports, so no value makes a root
 * unusable. Thread-safe.
 */
public final class DelayReporter {
    public static final AsciiString DELAY_HEADER = HttpHeaderNames.of(ExcessDelay.HEADER_NAME);

    /** The trailer that gRPC's {@code weighted_round_robin} reads (gRFC A51 and A58). */
    public static final AsciiString ORCA_TRAILER = HttpHeaderNames.of("endpoint-load-metrics-bin");

    // Fields of xds.data.orca.v3.OrcaLoadReport, whose generated class would add 10 MB of dependencies.
    private static final int RPS_FRACTIONAL_FIELD = 6;
    private static final int APPLICATION_UTILIZATION_FIELD = 9;

    /** A standard client halves a root's weight at this delay. */
    private static final double HALF_WEIGHT_DELAY_NANOS = (double) MILLISECONDS.toNanos(8);

    private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(10);
    private static final AttributeKey<DelayReporter> KEY = AttributeKey.valueOf(DelayReporter.class, "reporter");

    private final ExcessDelay delay = new ExcessDelay(System.nanoTime());

    /** Samples the scheduling delay of {@code eventLoops} in turn, until they shut down. */
    public void startSampling(EventLoopGroup eventLoops) {
        List<EventExecutor> executors = ImmutableList.copyOf(eventLoops);
        long periodNanos = executors.size() * SAMPLE_INTERVAL_NANOS;
        for (int index = 0; index < executors.size(); index++) {
            long offsetNanos = (index + 1) * SAMPLE_INTERVAL_NANOS;
            scheduleSample(executors.get(index), System.nanoTime() + offsetNanos, periodNanos);
        }
    }

    private void scheduleSample(EventExecutor executor, long dueNanos, long periodNanos) {
        Runnable sample = () -> {
            long nowNanos = System.nanoTime();
            long nextNanos = dueNanos;
            do {
                delay.recordSchedulingDelay(nowNanos - nextNanos, nextNanos);
                nextNanos += periodNanos;
            } while (nextNanos - nowNanos <= 0);
            if (!executor.isShuttingDown()) {
                scheduleSample(executor, nextNanos, periodNanos);
            }
        };
        var _ = executor.schedule(sample, dueNanos - System.nanoTime(), NANOSECONDS);
    }

    public void registerConnection(Channel channel) {
        channel.attr(KEY).set(this);
    }

    /** Returns the reporter of the port that accepted {@code channel}. */
    public static DelayReporter of(Channel channel) {
        return requireNonNull(channel.attr(KEY).get());
    }

    void recordResponse(long startNanos, long deadlineNanos) {
        long nowNanos = System.nanoTime();
        delay.recordResponse(nowNanos - startNanos, deadlineNanos, nowNanos);
    }

    void recordRefusal() {
        delay.recordFailure(System.nanoTime());
    }

    public String formatDelayHeader() {
        return Long.toString(NANOSECONDS.toMicros(delay.getDelayNanos(System.nanoTime())));
    }

    /** Clients use only the quotient of the rate and the utilization, as the weight. So the rate is a constant. */
    public String formatOrcaTrailer() {
        double ratio = delay.getDelayNanos(System.nanoTime()) / HALF_WEIGHT_DELAY_NANOS;
        return Base64.getEncoder()
                .withoutPadding()
                .encodeToString(UnknownFieldSet.newBuilder()
                        .addField(RPS_FRACTIONAL_FIELD, createDoubleField(1))
                        .addField(APPLICATION_UTILIZATION_FIELD, createDoubleField(1 + ratio * ratio))
                        .build()
                        .toByteArray());
    }

    private static UnknownFieldSet.Field createDoubleField(double value) {
        return UnknownFieldSet.Field.newBuilder()
                .addFixed64(Double.doubleToLongBits(value))
                .build();
    }
}
