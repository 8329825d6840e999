package io.trimfan.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeCommandsTest {
    @Test
    void leafInheritsRowReuseFromRootsUnlessOverridden(@TempDir Path directory) {
        ClusterSpec.Builder spec = ClusterSpec.builder(directory, 1);
        assertThat(getLeafRowReuseArguments(spec)).isEmpty();

        spec.addArguments(NodeRole.ROOT, "--row-reuse=auto", "--row-reuse=on", "--trimming=off");
        assertThat(getLeafRowReuseArguments(spec)).endsWith("--row-reuse=on");

        spec.addArguments(NodeRole.LEAF, "--row-reuse=off");
        assertThat(getLeafRowReuseArguments(spec)).endsWith("--row-reuse=off");
    }

    @Test
    void publishersFollowTheRootsRowReuseUnlessCounted(@TempDir Path directory) {
        ClusterSpec.Builder spec = ClusterSpec.builder(directory, 1);
        assertThat(spec.build().countPublishers()).isZero();
        assertThat(spec.addArguments(NodeRole.ROOT, "--row-reuse=on").build().countPublishers())
                .isEqualTo(2);
        assertThat(spec.addArguments(NodeRole.ROOT, "--row-reuse=auto").build().countPublishers())
                .isZero();
        assertThat(spec.publisherCount(3).build().countPublishers()).isEqualTo(3);
    }

    @Test
    void storedLayoutWithRowReuseGainsPublishersOnce(@TempDir Path directory) {
        ClusterSpec spec = ClusterSpec.builder(directory, 1)
                .addArguments(NodeRole.ROOT, "--row-reuse=on")
                .detached(true)
                .build();
        Node leaf = new Node("p0-0", NodeRole.LEAF, "p0", List.of(1, 2));
        ClusterDirectory files = new ClusterDirectory(directory);
        files.createLayout(() -> files.writeManifest(spec, List.of(leaf)));
        assertThat(directory.resolve("state/nodes.yaml")).content().doesNotContain("publisher_count");

        LocalCluster.upgradeLayout(directory);
        ClusterLayout layout = ClusterLayout.read(directory);
        LocalCluster.upgradeLayout(directory);

        assertThat(ClusterLayout.read(directory)).isEqualTo(layout);
        assertThat(layout.spec()).isEqualTo(spec);
        assertThat(layout.nodes()).contains(leaf).hasSize(3);
        List<Node> publishers = layout.getNodes(NodeRole.PUBLISHER);
        assertThat(new NodeCommands(layout).prepareCommand(publishers.getFirst()))
                .containsSequence(
                        "--peers",
                        publishers.getFirst().address() + ","
                                + publishers.getLast().address());
    }

    @Test
    void noZoneHasTwoVotersOfAShardOrTwoLeavesOfAPartition(@TempDir Path directory) {
        ClusterSpec.Builder builder = ClusterSpec.builder(directory, 3).featureStore(new StoreSpec.Replicated(3, 1));
        ClusterSpec spec = builder.zones(List.of("a", "b", "c", "d")).build();

        for (List<String> voterIds : spec.listVoterIdsByShard()) {
            assertThat(voterIds.stream()
                            .map(id -> spec.findZone(new Node(id, NodeRole.FEATURE_STORE, null, List.of()))))
                    .doesNotHaveDuplicates();
        }
        Node leaf = new Node("p2-1", NodeRole.LEAF, "p2", List.of(1, 2));
        assertThat(spec.findZone(new Node("p2-0", NodeRole.LEAF, "p2", List.of())))
                .isEqualTo("a");
        assertThat(new NodeCommands(new ClusterLayout(spec, List.of(leaf), Set.of())).prepareCommand(leaf))
                .containsSequence("--zone", "b");
        assertThatThrownBy(() -> builder.zones(List.of("a", "b")).build()).hasMessageContaining("expected at least 3");
        assertThatThrownBy(() -> builder.zones(List.of("a", "b", "c", "a")).build())
                .hasMessageContaining("without repetition");
    }

    private static List<String> getLeafRowReuseArguments(ClusterSpec.Builder spec) {
        Node leaf = new Node("p0-0", NodeRole.LEAF, "p0", List.of(1, 2));
        ClusterLayout layout = new ClusterLayout(spec.build(), List.of(leaf), Set.of());
        List<String> command = new NodeCommands(layout).prepareCommand(leaf);
        return command.stream()
                .filter(argument -> argument.startsWith("--row-reuse"))
                .toList();
    }
}
