package io.trimfan.systemtest.promises;

import io.trimfan.systemtest.blackbox.BlackBoxCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** A cluster of {@code cluster start} with two roots, one of which has row reuse on once it has been restarted. */
final class LocalCluster extends BlackBoxCluster implements Cluster {
    static final List<String> ROOTS = List.of(REUSE_ROOT, PLAIN_ROOT);

    LocalCluster(Path executable, Path directory) {
        super(executable, directory);
    }

    @Override
    public List<String> listWritableRoots() {
        return ROOTS;
    }

    @Override
    protected Map<String, String> getEnvironment(String nodeId) {
        return Map.of("TRIMFAN_ROW_REUSE", REUSE_ROOT.equals(nodeId) ? "on" : "off");
    }
}
