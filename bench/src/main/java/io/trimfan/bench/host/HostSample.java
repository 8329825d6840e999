package io.trimfan.bench.host;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One reading of a machine. Its CPU times and bytes count from the boot.
 *
 * @param loadSeconds how long this machine took to load the workload's rows, if it did
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record HostSample(
        double uptimeSeconds,
        int coreCount,
        double busySeconds,
        double diskSeconds,
        double stolenSeconds,
        double idleSeconds,
        long availableMegabytes,
        @Nullable Double loadSeconds,
        List<NodeSample> nodes) {
    /**
     * One process with its descendants.
     *
     * @param readySeconds from its start until it was first ready, if it has a health check
     */
    public record NodeSample(
            String name,
            String role,
            long pid,
            State state,
            @Nullable Double readySeconds,
            double userSeconds,
            double kernelSeconds) {}

    /** A running process without a health check is {@code READY}. */
    public enum State {
        READY,
        NOT_READY,
        EXITED
    }
}
