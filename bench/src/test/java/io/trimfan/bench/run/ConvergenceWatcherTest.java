package io.trimfan.bench.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.bench.TestWorkloads;
import io.trimfan.bench.history.Interval;
import io.trimfan.bench.history.RolloutOutcome;
import io.trimfan.bench.history.RolloutStep;
import io.trimfan.bench.workload.Event;
import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.LeafEndpoint;
import io.trimfan.core.deployment.LeafRecord;
import io.trimfan.registry.admin.RegisteredLeaf;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ConvergenceWatcherTest {
    private final Map<String, RegisteredLeaf> leafById = new HashMap<>();
    private final ConvergenceWatcher watcher =
            new ConvergenceWatcher(TestWorkloads.SMALL, () -> List.copyOf(leafById.values()));

    @Test
    void convergesOnceEveryOnlineLeafOfTheModelHasItsVersion() {
        addPromotion("2");
        setLeaf("p0-0", null);
        assertThat(pollConvergence()).containsExactly(false);

        setLeaf("p0-1", "2");
        setLeaf("p0-2", "1");
        setLeaf("p1-0", "1");
        assertThat(pollConvergence()).containsExactly(false);

        setLeaf("p0-2", "2");
        assertThat(pollConvergence()).containsExactly(true);
        assertThat(watcher.getSecondsByLeaf()).containsOnlyKeys("p0-2");
    }

    @Test
    void replacedStepNeverConverges() {
        addPromotion("2");
        addPromotion("3");
        setLeaf("p0-0", "2");
        assertThat(pollConvergence()).containsExactly(false, false);

        setLeaf("p0-0", "3");
        assertThat(pollConvergence()).containsExactly(false, true);
    }

    private List<Boolean> pollConvergence() {
        watcher.pollLeaves();
        return watcher.getOutcomes().stream()
                .map(outcome -> outcome.convergedAt() != null)
                .toList();
    }

    private void addPromotion(String version) {
        Deployment deployment = Deployment.of("model-0", version, 1, ChangeRequest.of("test", ""));
        RolloutStep step = new RolloutStep(deployment, false, 0, new Interval("promote", 0, 0));
        watcher.addRollout(new RolloutOutcome(new Event.Promote(0, 0), step, 0, null));
    }

    /** A leaf without a {@code version} is offline. */
    private void setLeaf(String id, @Nullable String version) {
        String partition = id.substring(0, 2);
        leafById.put(
                id,
                new RegisteredLeaf(
                        new LeafEndpoint(id, partition, ""),
                        version == null
                                ? null
                                : new LeafRecord(
                                        id,
                                        partition,
                                        "",
                                        "",
                                        true,
                                        "model-0",
                                        version,
                                        null,
                                        List.of(version),
                                        null)));
    }
}
