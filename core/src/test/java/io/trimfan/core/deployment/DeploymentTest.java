package io.trimfan.core.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class DeploymentTest {
    private static final Instant TIME = Instant.parse("2027-01-01T00:00:00Z");
    private static final ChangeRequest REQUEST = new ChangeRequest("ada", "test", TIME, TIME);
    private static final Deployment STABLE = Deployment.of("click", "1", 7, REQUEST);
    private static final Deployment WITH_CANARY = STABLE.startCanary(new Canary("2", 50, List.of("a")), REQUEST);

    @Test
    void canaryLeafHoldsStableVersionForRollback() {
        assertThat(WITH_CANARY.selectVersion("a")).isEqualTo("2");
        assertThat(WITH_CANARY.selectRollbackVersion("a")).isEqualTo("1");
        assertThat(WITH_CANARY.selectVersion("b")).isEqualTo("1");
        assertThat(WITH_CANARY.promoteCanary(REQUEST).selectRollbackVersion("b"))
                .isEqualTo("1");
    }

    @Test
    void successiveRollbacksNeverReturnToRejectedVersion() {
        Deployment deployment =
                WITH_CANARY.promoteCanary(REQUEST).deployVersion("3", REQUEST).rollBack("2", REQUEST);
        assertThat(deployment.listVersionsInUse()).containsExactly("2", "1");
    }

    @Test
    void rollbackWithoutCanaryRequiresTargetUnlessConcurrent() {
        Deployment rolledBack = WITH_CANARY.rollBack(null, REQUEST.withTime(TIME.plusSeconds(1)));
        assertThat(rolledBack.rollBack(null, REQUEST)).isSameAs(rolledBack);
        ChangeRequest laterRequest = new ChangeRequest("bob", "", TIME.plusSeconds(2), TIME.plusSeconds(2));
        assertThatThrownBy(() -> rolledBack.rollBack(null, laterRequest))
                .hasMessageContainingAll("--to is required", "rollback by ada");
    }

    @Test
    void rollbackRequiresVersionThatHasBeenStable() {
        assertThatThrownBy(() -> STABLE.rollBack("3", REQUEST)).hasMessageContainingAll("'3'", "not a rollback target");
        Deployment afterRejectedCanary = WITH_CANARY.rollBack(null, REQUEST);
        assertThatThrownBy(() -> afterRejectedCanary.rollBack("2", REQUEST))
                .hasMessageContaining("not a rollback target");

        Deployment afterRollback = STABLE.deployVersion("2", REQUEST).rollBack("1", REQUEST);
        assertThat(afterRollback.rollBack("2", REQUEST).stableVersion()).isEqualTo("2");
    }

    @Test
    void runningCanaryBlocksOtherVersions() {
        assertThatThrownBy(() -> WITH_CANARY.deployVersion("3", REQUEST)).hasMessageContaining("canary of version '2'");
        assertThatThrownBy(() -> WITH_CANARY.startCanary(new Canary("3", 10, List.of("b")), REQUEST))
                .hasMessageContaining("canary of version '2'");
        assertThatThrownBy(() -> WITH_CANARY.rollBack("2", REQUEST)).hasMessageContaining("is the canary");
    }

    @Property(seed = "1", tries = 20)
    void transitionsAreIdempotentOrderedAndBounded(@ForAll long seed) {
        Random random = new Random(seed);
        Deployment deployment = STABLE;
        for (int step = 0; step < 600; step++) {
            UnaryOperator<Deployment> transition = drawTransition(random);
            Deployment next;
            try {
                next = transition.apply(deployment);
            } catch (TrimfanException e) {
                assertThat(e.getCode()).isEqualTo(TrimfanException.Code.FAILED_PRECONDITION);
                continue;
            }
            assertThat(transition.apply(next)).isSameAs(next);
            assertThat(next.revision().isAfter(deployment.revision())).isEqualTo(!next.equals(deployment));
            assertThat(next.previousVersions())
                    .doesNotContain(next.stableVersion())
                    .doesNotHaveDuplicates()
                    .hasSizeLessThanOrEqualTo(Deployment.MAX_PREVIOUS_VERSION_COUNT);
            deployment = next;
        }
        assertThat(deployment.history()).hasSize(Deployment.MAX_HISTORY_LENGTH);
        assertThat(Json.parse(Json.toBytes(deployment), Deployment.class, "deployment"))
                .isEqualTo(deployment);
    }

    @Property(seed = "2", tries = 200)
    void canaryLeavesAreSpreadAcrossPartitions(
            @ForAll @IntRange(min = 1, max = 6) int partitionCount,
            @ForAll @IntRange(min = 1, max = 20) int replicaCount,
            @ForAll @IntRange(min = 1, max = 99) int percent) {
        List<LeafEndpoint> leaves = IntStream.range(0, partitionCount * replicaCount)
                .mapToObj(index -> new LeafEndpoint("leaf" + index, "p" + index / replicaCount, "127.0.0.1:1"))
                .toList();
        Canary canary = Canary.selectLeaves("2", percent, leaves);
        assertThat(canary.leafIds()).hasSize(Math.max(1, (leaves.size() * percent + 50) / 100));
        Map<String, Long> countByPartition = leaves.stream()
                .filter(leaf -> canary.includesLeaf(leaf.leafId()))
                .collect(Collectors.groupingBy(LeafEndpoint::partition, Collectors.counting()));
        assertThat(Collections.max(countByPartition.values()))
                .isEqualTo(Math.ceilDiv(canary.leafIds().size(), partitionCount));
        assertThat(Canary.selectLeaves("2", percent + 1, leaves).leafIds()).containsAll(canary.leafIds());
    }

    @Property(seed = "3", tries = 100)
    void canaryLeavesAreSpreadAcrossZones(
            @ForAll @IntRange(min = 1, max = 6) int partitionCount, @ForAll @IntRange(min = 1, max = 99) int percent) {
        List<LeafEndpoint> leaves = IntStream.range(0, partitionCount * 6)
                .mapToObj(
                        index -> new LeafEndpoint("leaf" + index, "p" + index / 6, "127.0.0.1:1", "z" + index / 2 % 3))
                .toList();
        Canary canary = Canary.selectLeaves("2", percent, leaves);
        Map<String, Long> countByZone = leaves.stream()
                .filter(leaf -> canary.includesLeaf(leaf.leafId()))
                .collect(Collectors.groupingBy(LeafEndpoint::zone, Collectors.counting()));
        assertThat(countByZone).hasSize(Math.min(3, canary.leafIds().size()));
        assertThat(Collections.max(countByZone.values()))
                .isLessThanOrEqualTo(Math.ceilDiv(canary.leafIds().size(), 3) + 1);
    }

    private static UnaryOperator<Deployment> drawTransition(Random random) {
        String version = Integer.toString(random.nextInt(9));
        return switch (random.nextInt(9)) {
            case 0, 1, 2 -> deployment -> deployment.deployVersion(version, REQUEST);
            case 3, 4 -> deployment -> deployment.startCanary(new Canary(version, 50, List.of("a")), REQUEST);
            case 5, 6 -> deployment -> deployment.promoteCanary(REQUEST);
            case 7 -> deployment -> deployment.rollBack(version, REQUEST);
            default -> deployment -> deployment.markUndeployed(REQUEST);
        };
    }
}
