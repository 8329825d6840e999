package io.trimfan.bench.roofline;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.trimfan.bench.driver.ChildProcess;
import io.trimfan.bench.history.BenchClock;
import io.trimfan.node.Credentials;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FanOutCoordinatorTest {
    @Test
    void rootsSpreadOverAllReplicas() {
        FanOutPlan plan = createPlan(
                IntStream.range(0, 13).mapToObj(index -> "leaf" + index).toList(), 0);
        assertThat(plan.selectReplicas(0, 1)).containsExactly("leaf1", "leaf3", "leaf5");
        assertThat(plan.selectReplicas(1, 1)).containsExactly("leaf7", "leaf9", "leaf11");
        assertThat(plan.selectReplicas(2, 0)).containsExactly("leaf12", "leaf0", "leaf2");
    }

    @Test
    void batchEndsWithTheLastFrameOfTheLastPartition() {
        EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
        try (ChildProcess leaf = new ChildProcess(RooflineLeaf.class)) {
            List<String> addresses = Collections.nCopies(2, leaf.readReply(String.class));
            FanOutWorker worker = new FanOutWorker(
                    eventLoops.next(), createPlan(addresses, 20_000), Lists.partition(addresses, 1), Credentials.NONE);
            double start = BenchClock.getSeconds();

            double end = worker.sendBatch(3).orTimeout(60, SECONDS).join();

            // The leaf's one thread spins for three frames of each of two partitions.
            assertThat(end - start).isGreaterThan(6 * 0.02);
        } finally {
            var _ = eventLoops.shutdownGracefully();
        }
    }

    private static FanOutPlan createPlan(List<String> leaves, int spinMicros) {
        return new FanOutPlan(1, 2, leaves, List.of(100.0), 0, 0.5, 3, 0, 25, 1000, 100, spinMicros);
    }
}
