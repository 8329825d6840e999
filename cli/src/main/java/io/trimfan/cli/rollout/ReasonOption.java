package io.trimfan.cli.rollout;

import io.trimfan.core.deployment.ChangeRequest;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.Objects;
import picocli.CommandLine.Option;

/** The mixin of a command that is recorded in a model's history. */
public final class ReasonOption {
    @Option(names = "--reason", paramLabel = "TEXT", description = "Why, for 'rollout history'.")
    private String reason = "";

    /** Returns the name that the history records. It is informational, not authenticated. */
    public static String getUser() {
        return Objects.requireNonNullElse(System.getenv("TRIMFAN_USER"), System.getProperty("user.name"));
    }

    public ChangeRequest createRequest() {
        Instant startTime =
                Instant.ofEpochMilli(ManagementFactory.getRuntimeMXBean().getStartTime());
        return new ChangeRequest(getUser(), reason, startTime, Instant.now());
    }
}
