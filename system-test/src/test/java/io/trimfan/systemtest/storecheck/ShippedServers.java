package io.trimfan.systemtest.storecheck;

import io.trimfan.systemtest.blackbox.BlackBoxCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The store that {@code cluster start} runs, with a {@code trimfan store} process for each server. */
record ShippedServers(BlackBoxCluster cluster, int replicaCount) implements StoreServers {
    @Override
    public List<String> prepareStore() {
        return List.of("--feature-store=valkey", "--shards=" + SHARD_COUNT, "--store-replicas=" + replicaCount);
    }

    @Override
    public List<String> listServers() {
        return cluster.listNodes("feature_store");
    }

    @Override
    public String getAddress(String id) {
        return cluster.getAddress(id);
    }

    @Override
    public long getPid(String id) {
        return cluster.getPid(id);
    }

    // An orphan's parent is an unrelated process, which must get no signal.
    @Override
    public List<Long> listPids(String id) {
        Stream<Long> supervisor = ProcessHandle.of(getPid(id))
                .flatMap(ProcessHandle::parent)
                .filter(parent -> parent.info()
                        .commandLine()
                        .orElse("")
                        .contains(getDataDirectory(id).toString()))
                .map(ProcessHandle::pid)
                .stream();
        return Stream.concat(Stream.of(getPid(id)), supervisor).toList();
    }

    @Override
    public Path getDataDirectory(String id) {
        return cluster.getDataDirectory(id);
    }

    @Override
    public void restartServer(String id) {
        cluster.restartNode(id);
    }
}
