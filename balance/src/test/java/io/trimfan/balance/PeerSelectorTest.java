package io.trimfan.balance;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PeerSelectorTest {
    private record Candidate(int key, int rank, double cost) {}

    @Test
    void sharesAreInverseToCostsWithinTheLowestRank() {
        List<Candidate> candidates = List.of(
                new Candidate(0, 1, 0.001), new Candidate(1, 0, 1), new Candidate(2, 0, 2), new Candidate(3, 0, 4));

        Map<Integer, Long> counts = new SplittableRandom(1)
                .longs(70_000)
                .mapToObj(seed -> selectKey(seed, candidates))
                .collect(groupingBy(key -> key, counting()));

        assertThat(counts).containsOnlyKeys(1, 2, 3);
        assertThat(counts.get(1)).isCloseTo(40_000, withinPercentage(3));
        assertThat(counts.get(3)).isCloseTo(10_000, withinPercentage(3));
    }

    @Test
    void selectionDoesNotDependOnTheOrderOfCandidates() {
        List<Candidate> candidates = List.of(new Candidate(0, 0, 1), new Candidate(1, 0, 1), new Candidate(2, 1, 1));

        for (long seed = 0; seed < 100; seed++) {
            assertThat(selectKey(seed, candidates)).isEqualTo(selectKey(seed, candidates.reversed()));
        }
    }

    @Test
    void nothingIsSelectedWithoutCandidates() {
        assertThat(new PeerSelector<String>(1).getSelection()).isNull();
    }

    private static Integer selectKey(long seed, List<Candidate> candidates) {
        PeerSelector<Integer> selector = new PeerSelector<>(seed);
        candidates.forEach(each -> selector.addCandidate(each.key, each.key, each.rank, each.cost));
        return selector.getSelection();
    }
}
