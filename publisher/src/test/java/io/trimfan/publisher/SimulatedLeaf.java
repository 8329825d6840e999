package io.trimfan.publisher;

import static io.trimfan.publisher.SimulatedStore.CLICKS;
import static io.trimfan.publisher.SimulatedStore.QUALITY;

import io.trimfan.stream.ResidentSetChannel;
import io.trimfan.stream.subscriber.PublisherDirectory;
import io.trimfan.stream.wire.LeafCapacity;
import io.trimfan.stream.wire.ResidentSetStatus;

/** A leaf that reports a given capacity, and truncates its table to the resident set. */
final class SimulatedLeaf {
    final CheckedTable table;
    int ordinalCount;
    private final ResidentSetChannel channel;
    private final String partition;
    private final long memoryBytes;

    SimulatedLeaf(SimulatedCluster cluster, String partition, long memoryBytes, int ordinalCount) {
        this.partition = partition;
        this.memoryBytes = memoryBytes;
        this.ordinalCount = ordinalCount;
        table = cluster.addTable(CLICKS, QUALITY);
        channel = cluster.createClient(table.node, cluster.credentials, SimulatedCluster.CLUSTER_ID)
                .openResidentSetChannel();
        sendReports();
    }

    private void sendReports() {
        table.node.schedule(PublisherDirectory.TICK_NANOS, this::sendReports);
        channel.sendCapacity(new LeafCapacity(partition, memoryBytes, ordinalCount));
        ResidentSetStatus status = channel.findStatus();
        if (status != null && !status.shrinking()) {
            table.truncateOrdinals(status.ordinalLimit());
        }
    }
}
