package io.trimfan.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LinkBalancerTest {
    private final LinkBalancer<Integer> balancer = new LinkBalancer<>(List.of(0, 1, 2, 3));
    private final List<FakeMember> members = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private int moveCount;

    @Test
    void busyLinksSpreadOverTheThreadsAndThenStay() {
        IntStream.range(0, 24).forEach(index -> addMember(index < 14 ? 0 : 1, 0.07));
        IntStream.range(0, 72).forEach(index -> addMember(index % 4, 0.0001));

        runIntervals(20);
        int initialMoveCount = moveCount;
        runIntervals(200);

        assertThat(IntStream.range(0, 4).mapToDouble(this::sumLoad)).allMatch(load -> load < 7.1 * 0.07);
        assertThat(moveCount - initialMoveCount).isLessThan(20);
    }

    @Test
    void singleBusyLinkStays() {
        addMember(0, 0.9);
        addMember(0, 0.001);

        runIntervals(20);

        assertThat(moveCount).isZero();
    }

    @Test
    void linksOfAnAlmostIdleServerStay() {
        IntStream.range(0, 4).forEach(_ -> addMember(0, 0.02));

        runIntervals(20);

        assertThat(moveCount).isZero();
    }

    private void addMember(int thread, double load) {
        FakeMember member = new FakeMember(thread, load);
        members.add(member);
        balancer.addMember(member);
    }

    private void runIntervals(int intervalCount) {
        for (int index = 0; index < intervalCount; index++) {
            for (FakeMember member : members) {
                member.busyNanos += (long) (member.load * random.nextDouble(0.5, 1.5) * LinkBalancer.INTERVAL_NANOS);
            }
            balancer.balanceLoads();
        }
    }

    private double sumLoad(int thread) {
        return members.stream()
                .filter(member -> member.thread == thread)
                .mapToDouble(member -> member.load)
                .sum();
    }

    private final class FakeMember implements LinkBalancer.Member<Integer> {
        final double load;
        int thread;
        long busyNanos;

        FakeMember(int thread, double load) {
            this.thread = thread;
            this.load = load;
        }

        @Override
        public Integer getThread() {
            return thread;
        }

        @Override
        public long getBusyNanos() {
            return busyNanos;
        }

        @Override
        public void moveToThread(Integer target) {
            thread = target;
            moveCount++;
        }
    }
}
