package io.trimfan.bench.driver;

import com.google.common.base.Strings;
import io.grpc.Metadata;
import io.trimfan.bench.history.BenchClock;
import io.trimfan.client.Reply;
import java.net.InetSocketAddress;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Combines a root's {@code server-timing} header with the driver's own times. Thread-safe.
 *
 * <p>The two clocks need not agree. The smallest difference between a root's start time and the driver's send time is
 * taken as their offset, so a request that was delayed on its way shows the excess over that.
 */
final class StageMeter {
    static final Metadata.Key<String> SERVER_TIMING =
            Metadata.Key.of("server-timing", Metadata.ASCII_STRING_MARSHALLER);

    // An old minimum is raised by this much per second, so that the offset follows clocks that drift apart.
    private static final double MAX_DRIFT = 1e-4;
    private static final Pattern METRIC = Pattern.compile("(\\w+)(?:;dur=([\\d.]+))?(?:;desc=\"([^\"]*)\")?");
    private static final Map<String, Cause> STAGE_BY_METRIC = Map.of(
            "upload", Cause.CLIENT_TO_ROOT,
            "queue", Cause.QUEUE,
            "fetch", Cause.FETCH,
            "send", Cause.SEND,
            "leaf", Cause.LEAF,
            "respond", Cause.RESPOND);

    /** For each root, the smallest difference so far, less the drift that was allowed up to its time. */
    private final Map<InetSocketAddress, Double> minDifferenceByRoot = new ConcurrentHashMap<>();

    /** All times are {@link BenchClock} seconds: when the request was due, was given to the client, and was answered. */
    StageTimes measureStages(Reply<?> reply, double scheduledAt, double sentAt, double receivedAt) {
        Map<Cause, Float> stages = new EnumMap<>(Cause.class);
        String slowestLeaf = "";
        double rootMillis = 0;
        double rootStart = Double.NaN;
        Matcher metric = METRIC.matcher(Strings.nullToEmpty(reply.headers().get(SERVER_TIMING)));
        while (metric.find()) {
            Cause stage = STAGE_BY_METRIC.get(metric.group(1));
            if (stage != null) {
                stages.put(stage, Float.parseFloat(metric.group(2)));
                slowestLeaf = stage == Cause.LEAF ? Strings.nullToEmpty(metric.group(3)) : slowestLeaf;
            } else if (metric.group(1).equals("total")) {
                rootMillis = Double.parseDouble(metric.group(2));
            } else if (metric.group(1).equals("start")) {
                rootStart = Long.parseLong(metric.group(3)) / 1e6;
            }
        }
        if (Double.isNaN(rootStart)) {
            return StageTimes.UNKNOWN;
        }
        double attemptStart = sentAt + reply.attemptDelay().toNanos() / 1e9;
        double networkMillis = Math.max(0, (receivedAt - attemptStart) * 1000 - rootMillis);
        double difference = rootStart - attemptStart - attemptStart * MAX_DRIFT;
        double excess = difference - minDifferenceByRoot.merge(reply.root(), difference, Math::min);
        double outboundMillis = Math.min(excess * 1000, networkMillis);
        stages.put(Cause.DRIVER, (float) ((sentAt - scheduledAt) * 1000));
        stages.put(Cause.EARLIER_ATTEMPT, (float) ((attemptStart - sentAt) * 1000));
        stages.merge(Cause.CLIENT_TO_ROOT, (float) outboundMillis, Float::sum);
        stages.put(Cause.ROOT_TO_CLIENT, (float) (networkMillis - outboundMillis));
        return new StageTimes(
                stages,
                slowestLeaf,
                reply.root().getHostString() + ":" + reply.root().getPort());
    }
}
