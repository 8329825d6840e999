package io.trimfan.stream.subscriber;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BatchIndexTest {
    @Test
    void largeIndexIsOffTheHeap() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        BatchIndex index = new BatchIndex();
        // The first mapping loads classes.
        index.setBatch(1_000_000, 3);

        long startBytes = threads.getCurrentThreadAllocatedBytes();
        index.setBatch(10_000_000, 7);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(4 << 20);
        assertThat(index.findNextChange(0, 2)).isEqualTo(1_000_000);
        assertThat(index.findNextChange(0, 3)).isEqualTo(10_000_000);
        index.freeMemory();
        assertThat(index.findNextChange(0, 0)).isEqualTo(BatchIndex.NONE);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 16, 300, 5_000, 1_000_000})
    void searchEqualsALinearScanAfterIncreasesAndDecreases(int ordinalCount) {
        SplittableRandom random = new SplittableRandom(ordinalCount);
        BatchIndex index = new BatchIndex();
        TreeMap<Integer, Integer> expectedBatches = new TreeMap<>();
        for (int step = 0; step < 3_000; step++) {
            int ordinal = random.nextInt(1 + (int) ((long) ordinalCount * step / 3_000));
            Integer existingOrdinal = expectedBatches.ceilingKey(ordinal);
            ordinal = existingOrdinal != null && random.nextBoolean() ? existingOrdinal : ordinal;
            expectedBatches.put(ordinal, random.nextInt(1_000));
            index.setBatch(ordinal, expectedBatches.get(ordinal));

            int fromOrdinal = random.nextInt(ordinalCount + 1);
            int batch = 1_000 - random.nextInt(1 << random.nextInt(10));
            assertThat(index.findNextChange(fromOrdinal, batch))
                    .isEqualTo(expectedBatches.tailMap(fromOrdinal).entrySet().stream()
                            .filter(entry -> entry.getValue() > batch)
                            .map(Map.Entry::getKey)
                            .findFirst()
                            .orElse(BatchIndex.NONE));
            assertThat(index.findLastBatch())
                    .isEqualTo(expectedBatches.values().stream().reduce(0, Math::max));
        }
    }
}
