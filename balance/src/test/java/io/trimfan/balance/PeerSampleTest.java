package io.trimfan.balance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerSampleTest {
    private static final int CALL_COUNT = 20_000;

    private static final class FakePeer implements PeerSample.Peer {
        final long delayMillis;
        int callCount;
        boolean isAvoided;

        FakePeer(long delayMillis) {
            this.delayMillis = delayMillis;
        }

        @Override
        public long getDelayNanos(long nowNanos) {
            return delayMillis * 1_000_000;
        }

        @Override
        public double getLoadFactor() {
            return 1;
        }

        @Override
        public void onAvoided(long nowNanos) {
            isAvoided = true;
        }
    }

    private final RandomGenerator random = new SplittableRandom(1);

    @ParameterizedTest
    @CsvSource({
        "0, 2, 0.494, false",
        "0, 10, 0.056, true",
        "30, 30, 0.5, false",
        "30, 40, 0.47, false",
        "30, 120, 0.059, true"
    })
    void onlyADelayFarAboveTheOtherPeersCostsCalls(
            int otherMillis, int delayMillis, double expectedShare, boolean expectedAvoided) {
        FakePeer peer = new FakePeer(delayMillis);
        FakePeer other = new FakePeer(otherMillis);

        sendCalls(List.of(peer, other));

        assertThat((double) peer.callCount / CALL_COUNT).isCloseTo(expectedShare, within(0.01));
        assertThat(peer.isAvoided).isEqualTo(expectedAvoided);
        assertThat(other.isAvoided).isFalse();
    }

    @Test
    void slowThirdOfManyPeersGetsUnderOnePercent() {
        List<FakePeer> peers = IntStream.range(0, 150)
                .mapToObj(index -> new FakePeer(index < 50 ? 20 : index % 4))
                .toList();

        sendCalls(peers);

        assertThat(peers.stream().limit(50).mapToInt(peer -> peer.callCount).sum())
                .isLessThan(CALL_COUNT / 100);
        assertThat(peers.stream().skip(50)).allMatch(peer -> peer.callCount < 1.4 * CALL_COUNT / 100);
    }

    @Test
    void onlyAcceptablePeerIsFoundAmongMany() {
        List<FakePeer> peers = IntStream.range(0, 150).mapToObj(FakePeer::new).toList();

        assertThat(PeerSample.selectPeer(peers, peer -> peer.delayMillis == 149, 0, random))
                .isSameAs(peers.getLast());
        assertThat(PeerSample.selectPeer(peers, _ -> false, 0, random)).isNull();
    }

    private void sendCalls(List<FakePeer> peers) {
        for (int count = 0; count < CALL_COUNT; count++) {
            PeerSample.selectPeer(peers, _ -> true, 0, random).callCount++;
        }
    }
}
