package io.trimfan.systemtest.promises;

import io.trimfan.systemtest.blackbox.BlackBoxCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A cluster with two roots, one of which has row reuse on once it has been restarted. */
final class Cluster extends BlackBoxCluster {
    static final String REUSE_ROOT = "r0";
    static final String PLAIN_ROOT = "r1";
    static final List<String> ROOTS = List.of(REUSE_ROOT, PLAIN_ROOT);

    Cluster(Path directory) {
        super(Path.of("bin/trimfan"), directory);
    }

    @Override
    protected Map<String, String> getEnvironment(String nodeId) {
        return Map.of("TRIMFAN_ROW_REUSE", REUSE_ROOT.equals(nodeId) ? "on" : "off");
    }
}
