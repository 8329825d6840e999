package io.trimfan.root.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.util.concurrent.AtomicDouble;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowStartTest {
    /** Of 40 partitions, {@code coldCount} have a first replica whose frames take {@code coldBytes}. */
    @ParameterizedTest
    @CsvSource({
        "1, 1100, 100, 0, 0.2",
        "1, 300, 100, 0, 1",
        "40, 1100, 100, 0, 0.02",
        "40, 115, 100, 0, 1",
        "40, 1100, 1100, 0, 1",
        "40, 1100, 100, 0.5, 0.5",
        "40, 1100, 100, 2, 1"
    })
    void shareBoundsExtraBytes(
            int coldCount, int coldBytes, int otherBytes, double elapsedFraction, double expectedShare) {
        List<List<SlowStart>> partitions = IntStream.range(0, 40)
                .mapToObj(index ->
                        List.of(createLeaf(index < coldCount ? coldBytes : otherBytes), createLeaf(otherBytes)))
                .toList();

        SlowStart.updateShares(partitions, (long) (elapsedFraction * SlowStart.MAX_DURATION_NANOS));

        assertThat(partitions.getFirst().getFirst().getShare()).isCloseTo(expectedShare, withinPercentage(10));
        assertThat(partitions).allMatch(leaves -> leaves.getLast().getShare() == 1);
    }

    private static SlowStart createLeaf(int frameBytes) {
        SlowStart leaf = new SlowStart(new AtomicDouble());
        leaf.restart(0);
        for (int index = 0; index < 30; index++) {
            leaf.recordAttempt(frameBytes, 1000);
        }
        return leaf;
    }
}
