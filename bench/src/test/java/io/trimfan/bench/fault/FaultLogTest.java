package io.trimfan.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.bench.fault.FaultPlan.PlannedFault;
import io.trimfan.bench.workload.Event;
import io.trimfan.bench.workload.Event.Role;
import io.trimfan.launcher.ClusterSpec;
import io.trimfan.launcher.StoreSpec;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class FaultLogTest {
    private Instant now = Instant.EPOCH;
    private final FaultLog log = new FaultLog(
            ClusterSpec.builder(Path.of("unused"), 2)
                    .featureStore(new StoreSpec.Replicated(2, 1))
                    .publisherCount(2)
                    .build(),
            120,
            () -> now);

    @Test
    void partitionIsOutOnlyWhileAllOfItsReplicasAre() {
        recordFault(new Event.Pause(0, Role.LEAF, 2, null, 0), 1, 5, "p0-0", "p1-0");
        recordFault(new Event.Isolate(0, Role.LEAF, 1, null, Role.ROOT, 0), 3, 9, "p0-1");

        assertThat(log.getOutages())
                .containsExactly(new FaultInterval(
                        "partition p0 is out",
                        List.of("p0-0", "p0-1"),
                        Instant.ofEpochSecond(3),
                        Instant.ofEpochSecond(5)));
    }

    @Test
    void faultsThatServingMustSurviveAreNoOutages() {
        recordFault(new Event.Pause(0, Role.REGISTRY, 3, null, 0), 1, 2, "registry-1", "registry-2", "registry-3");
        recordFault(new Event.Isolate(0, Role.ROOT, 1, null, Role.REGISTRY, 0), 1, 2, "r0");
        recordFault(new Event.Isolate(0, Role.LEAF, 2, 0, Role.REGISTRY, 0), 1, 2, "p0-0", "p0-1");
        recordFault(new Event.Slow(0, Role.LEAF, 2, 1, 20, 0), 1, 2, "p1-0", "p1-1");

        assertThat(log.getFaults()).hasSize(4);
        assertThat(log.getOutages()).isEmpty();
    }

    @Test
    void storeIsOutOnlyWhileAShardLacksAMajority() {
        recordFault(new Event.Pause(0, Role.FEATURE_STORE, 3, null, 0), 1, 5, "store-3", "store-4", "store-7");
        assertThat(log.getOutages()).isEmpty();

        recordFault(new Event.Pause(0, Role.FEATURE_STORE, 1, null, 0), 4, 9, "store-6");

        assertThat(log.getOutages())
                .containsExactly(new FaultInterval(
                        "a store shard is out",
                        List.of("store-4", "store-5", "store-6"),
                        Instant.ofEpochSecond(4),
                        Instant.ofEpochSecond(5)));
    }

    @Test
    void publishersAreOutOnlyWhileAllOfThemAre() {
        recordFault(
                new Event.Isolate(0, Role.PUBLISHER, 2, null, Role.REGISTRY, 0), 0, 9, "publisher-1", "publisher-2");
        recordFault(new Event.Isolate(0, Role.PUBLISHER, 1, null, Role.LEAF, 0), 1, 5, "publisher-1");
        recordFault(new Event.Pause(0, Role.PUBLISHER, 1, null, 0), 4, 9, "publisher-2");

        assertThat(log.getOutages())
                .containsExactly(new FaultInterval(
                        "every publisher is out",
                        List.of("publisher-1", "publisher-2"),
                        Instant.ofEpochSecond(4),
                        Instant.ofEpochSecond(5)));
    }

    @Test
    void faultInEffectEndsNow() {
        var _ = log.recordStart(
                new PlannedFault(new Event.Kill(0, Role.ROOT, 1, null, null, null), List.of("r0"), Set.of()));
        now = Instant.ofEpochSecond(7);

        assertThat(log.getOutages())
                .containsExactly(new FaultInterval("root r0 is out", List.of("r0"), Instant.EPOCH, now));
    }

    private void recordFault(Event.Fault event, int startSecond, int endSecond, String... targets) {
        now = Instant.ofEpochSecond(startSecond);
        Consumer<String> endRecorder = log.recordStart(new PlannedFault(event, List.of(targets), Set.of()));
        now = Instant.ofEpochSecond(endSecond);
        List.of(targets).forEach(endRecorder);
    }
}
