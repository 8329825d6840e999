package io.trimfan.publisher.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class RowArenaTest {
    private static final int ORDINAL_COUNT = 1_000;

    @Test
    void rowsSurviveTheMovesOfOthersAndMemoryFollowsTheirSizes() {
        SplittableRandom random = new SplittableRandom(1);
        RowArena arena = new RowArena();
        arena.reserveOrdinals(ORDINAL_COUNT);
        byte[][] rows = new byte[ORDINAL_COUNT][];
        for (int typicalSize : new int[] {1, 1_400, 1_500, 9_000, 60}) {
            for (int step = 0; step < 5 * ORDINAL_COUNT; step++) {
                int ordinal = random.nextInt(ORDINAL_COUNT);
                if (random.nextInt(5) == 0) {
                    rows[ordinal] = null;
                    arena.removeRow(ordinal);
                } else {
                    byte[] row = new byte[random.nextInt(500) == 0 ? 300_000 : typicalSize + random.nextInt(70)];
                    random.nextBytes(row);
                    rows[ordinal] = row;
                    arena.allocateRow(ordinal, row.length);
                    System.arraycopy(row, 0, arena.getBytes(ordinal), arena.getOffset(ordinal), row.length);
                }
            }
            long maxByteCount = 0;
            for (int ordinal = 0; ordinal < ORDINAL_COUNT; ordinal++) {
                if (rows[ordinal] != null) {
                    int offset = arena.getOffset(ordinal);
                    assertThat(Arrays.copyOfRange(arena.getBytes(ordinal), offset, offset + arena.getSize(ordinal)))
                            .isEqualTo(rows[ordinal]);
                    maxByteCount += Math.max(64, (rows[ordinal].length + 8) * 33 / 32);
                }
            }
            assertThat(arena.getByteCount()).isLessThanOrEqualTo(maxByteCount);
        }
    }
}
