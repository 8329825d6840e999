package io.trimfan.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.bench.fault.FaultPlan.PlannedFault;
import io.trimfan.bench.workload.Event;
import io.trimfan.bench.workload.Event.Role;
import io.trimfan.launcher.ClusterSpec;
import io.trimfan.launcher.ProxiedLink;
import java.nio.file.Path;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class FaultPlanTest {
    private static final ClusterSpec SPEC =
            ClusterSpec.builder(Path.of("unused"), 3).rootCount(2).build();

    @Property(tries = 50, seed = "1")
    void drawIsRepeatableAndTakesAtMostOneReplicaOfAPartition(@ForAll long seed) {
        Event.Fault fault = new Event.Pause(0, Role.LEAF, 3, null, 1);

        assertThat(drawFault(fault, seed)).isEqualTo(drawFault(fault, seed));
        assertThat(drawFault(fault, seed).targets())
                .map(id -> id.substring(0, 2))
                .containsExactly("p0", "p1", "p2");
    }

    @Test
    void partitionRestrictsTheDrawAndSignalsNeedNoProxy() {
        PlannedFault fault = drawFault(new Event.Pause(0, Role.LEAF, 2, 1, 1), 1);

        assertThat(fault.targets()).containsExactly("p1-0", "p1-1");
        assertThat(fault.links()).isEmpty();
    }

    @Test
    void isolationAffectsOnlyLinksBetweenTargetsAndTheOtherRole() {
        PlannedFault fault = drawFault(new Event.Isolate(0, Role.LEAF, 1, null, Role.ROOT, 1), 1);
        String target = fault.targets().getFirst();

        assertThat(fault.links()).containsOnly(new ProxiedLink("r0", target), new ProxiedLink("r1", target));
    }

    @Test
    void slowRootAffectsItsClientsAndServers() {
        PlannedFault fault = drawFault(new Event.Slow(0, Role.ROOT, 1, null, 10, 1), 1);

        assertThat(fault.links())
                .hasSize(1 + 6 + 3)
                .contains(new ProxiedLink(
                        ProxiedLink.EXTERNAL_CLIENT, fault.targets().getFirst()));
    }

    @Test
    void isolatingTheActivePublisherNeedsAProxyForEachButAffectsOne() {
        ClusterSpec spec =
                ClusterSpec.builder(Path.of("unused"), 1).publisherCount(2).build();
        FaultPlan plan =
                FaultPlan.drawPlan(List.of(new Event.Isolate(0, Role.PUBLISHER, 1, null, Role.ROOT, 1)), 1, spec);
        assertThat(plan.getLinks(spec))
                .containsOnly(new ProxiedLink("r0", "publisher-1"), new ProxiedLink("r0", "publisher-2"));
        assertThat(plan.faults()
                        .getFirst()
                        .withTargets(List.of("publisher-2"), spec)
                        .links())
                .containsOnly(new ProxiedLink("r0", "publisher-2"));
    }

    @Test
    void impossibleDrawIsRefused() {
        assertThatThrownBy(() -> drawFault(new Event.Pause(0, Role.PUBLISHER, 1, null, 1), 1))
                .hasMessageContaining("--row-reuse on");
        assertThatThrownBy(() -> drawFault(new Event.Pause(0, Role.LEAF, 4, null, 1), 1))
                .hasMessageContaining("count=4");
        assertThatThrownBy(() -> drawFault(new Event.Pause(0, Role.FEATURE_STORE, 1, null, 1), 1))
                .hasMessageContaining("--feature-store replicated");
    }

    private static PlannedFault drawFault(Event.Fault fault, long seed) {
        return FaultPlan.drawPlan(List.of(fault), seed, SPEC).faults().getFirst();
    }
}
