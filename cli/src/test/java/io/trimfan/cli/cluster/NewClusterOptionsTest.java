package io.trimfan.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.launcher.NodeRole;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class NewClusterOptionsTest {
    // "cluster start" refuses a directory whose stored arguments differ from those of its options.
    @Test
    void rowReuseIsStoredForRootsOnlyAsInFirstRelease(@TempDir Path directory) {
        NewClusterOptions options =
                CommandLine.populateCommand(new NewClusterOptions(), "--partitions", "2", "--row-reuse", "on");

        assertThat(options.toSpec(directory).arguments()).isEqualTo(Map.of(NodeRole.ROOT, List.of("--row-reuse=on")));
    }
}
