package io.trimfan.bench.group;

import com.google.common.net.HostAndPort;
import io.trimfan.bench.history.BenchClock;
import io.trimfan.bench.history.Trial;
import io.trimfan.core.Json;
import io.trimfan.node.Credentials;
import java.util.stream.DoubleStream;

/** Another driver's connection to the first driver's {@link DriverGroup}. */
public final class DriverGroupClient implements AutoCloseable {
    private static final int CLOCK_SAMPLE_COUNT = 8;

    private final GroupClient client;

    public DriverGroupClient(HostAndPort leader, Credentials credentials) {
        client = new GroupClient(leader, credentials);
    }

    /** Returns this driver's share. Waits for the first driver to listen. */
    public <T> T joinGroup(Class<T> planType) {
        return client.fetchJsonWhenListening(DriverGroup.PLAN_PATH, planType);
    }

    /** Returns the end of the warm-up on this machine's clock, once all drivers are ready. */
    public double awaitOrigin() {
        double offset = measureClockOffset();
        return client.fetchJson(DriverGroup.START_PATH, Double.class) + offset;
    }

    /** Returns this clock less the first driver's. A delayed response only raises a sample, so the least is the best. */
    private double measureClockOffset() {
        return DoubleStream.generate(
                        () -> -client.fetchJson(DriverGroup.CLOCK_PATH, Double.class) + BenchClock.getSeconds())
                .limit(CLOCK_SAMPLE_COUNT)
                .min()
                .orElseThrow();
    }

    public double fetchWeight(ShareBalancer.Request request) {
        return Json.parse(
                client.sendRequest(DriverGroup.WEIGHT_PATH, Json.toBytes(request)), Double.class, "the weight");
    }

    public Trial awaitTrial() {
        return client.fetchJson(DriverGroup.TRIAL_PATH, Trial.class);
    }

    public void sendResult(Object result) {
        client.sendRequest(DriverGroup.RESULT_PATH, Json.toBytes(result));
    }

    @Override
    public void close() {
        client.close();
    }
}
