package io.trimfan.microbench.transport;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Stream;

/** One worker's connections, of type {@code C}, to the replicas of every partition. */
record Replicas<C>(List<List<C>> connectionsByPartition) {
    static <C> Replicas<C> connectAll(List<List<Integer>> portsByPartition, Function<InetSocketAddress, C> connector) {
        return new Replicas<>(portsByPartition.stream()
                .map(ports -> ports.stream()
                        .map(port -> new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
                        .map(connector)
                        .toList())
                .toList());
    }

    C chooseConnection(int partition) {
        List<C> connections = connectionsByPartition.get(partition);
        return connections.get(ThreadLocalRandom.current().nextInt(connections.size()));
    }

    Stream<C> streamConnections() {
        return connectionsByPartition.stream().flatMap(List::stream);
    }
}
