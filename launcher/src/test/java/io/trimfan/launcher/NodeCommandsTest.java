package io.trimfan.launcher;

import static org.assertj.core.api.Assertions.assertThat;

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

    private static List<String> getLeafRowReuseArguments(ClusterSpec.Builder spec) {
        Node leaf = new Node("p0-0", NodeRole.LEAF, "p0", List.of(1, 2));
        ClusterLayout layout = new ClusterLayout(spec.build(), List.of(leaf), Set.of());
        List<String> command = new NodeCommands(layout).prepareCommand(leaf);
        return command.stream()
                .filter(argument -> argument.startsWith("--row-reuse"))
                .toList();
    }
}
