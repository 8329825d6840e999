package io.trimfan.publisher;

import io.trimfan.publisher.SimulatedNetwork.Node;
import io.trimfan.stream.ResidentSetChannel;
import io.trimfan.stream.subscriber.PublisherDirectory;
import io.trimfan.stream.wire.RequestSample;
import io.trimfan.stream.wire.ResidentSetStatus;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A root's samples of requests whose popularity follows Zipf's law. */
final class SimulatedRequests {
    int idsPerTick = 4_000;

    /** The requested IDs that each sampled one stands for. */
    int samplingInterval = 4;

    long sampleCount;
    private final SimulatedCluster cluster;
    private final Node node;
    private final ResidentSetChannel channel;
    private final List<Long> idByRank;
    private final double[] cumulativeWeights;

    SimulatedRequests(SimulatedCluster cluster, int idCount) {
        this.cluster = cluster;
        node = cluster.network.new Node("requests");
        channel = cluster.createClient(node, cluster.credentials, SimulatedCluster.CLUSTER_ID)
                .openResidentSetChannel();
        idByRank = LongStream.range(0, idCount).boxed().collect(Collectors.toList());
        cumulativeWeights = new double[idCount];
        setExponent(1);
        shufflePopularity();
        sendSamples();
    }

    void setExponent(double exponent) {
        Arrays.setAll(
                cumulativeWeights,
                rank -> Math.pow(rank + 1, -exponent) + (rank == 0 ? 0 : cumulativeWeights[rank - 1]));
    }

    void shufflePopularity() {
        Collections.shuffle(idByRank, cluster.random);
    }

    List<Long> listPopularIds(int count) {
        return List.copyOf(idByRank.subList(0, count));
    }

    /** Returns the share of the requested IDs that the store has, and that fail {@code isResident}. */
    double computeMissRate(LongPredicate isResident) {
        return sumShares(streamLiveRanks().filter(rank -> !isResident.test(idByRank.get(rank))));
    }

    /** Returns the miss rate of the best set of {@code rowCount} rows. */
    double computeBestMissRate(int rowCount) {
        return sumShares(streamLiveRanks().skip(rowCount));
    }

    /** No set can have an entity that a random write has deleted. */
    private IntStream streamLiveRanks() {
        return IntStream.range(0, idByRank.size())
                .filter(rank -> cluster.store.findLiveVersion(idByRank.get(rank)) != null);
    }

    private double sumShares(IntStream ranks) {
        return ranks.mapToDouble(rank -> cumulativeWeights[rank] - (rank == 0 ? 0 : cumulativeWeights[rank - 1]))
                        .sum()
                / cumulativeWeights[idByRank.size() - 1];
    }

    private void sendSamples() {
        node.schedule(PublisherDirectory.TICK_NANOS, this::sendSamples);
        ResidentSetStatus status = channel.findStatus();
        if (status != null && status.sampleSize() > 0) {
            sampleCount++;
            channel.sendSample(new RequestSample(
                    (long) idsPerTick * samplingInterval,
                    LongStream.generate(this::drawId)
                            .limit(Math.min(idsPerTick, status.sampleSize()))
                            .toArray()));
        }
    }

    private long drawId() {
        int index = Arrays.binarySearch(
                cumulativeWeights, cluster.random.nextDouble(cumulativeWeights[idByRank.size() - 1]));
        return idByRank.get(index < 0 ? -index - 1 : index);
    }
}
