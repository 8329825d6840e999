package io.trimfan.resident.table;

import static io.trimfan.resident.table.PageReserve.BLOCK_SIZE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import org.junit.jupiter.api.Test;

final class TableMemoryTest {
    private final TableMemory memory = new TableMemory(3 * BLOCK_SIZE);

    @Test
    void regionTakesTheReservedPagesAndIsZeroed() throws InterruptedException {
        fillReserve(3);

        MemoryRegion region = new MemoryRegion(2 * BLOCK_SIZE + 4096, memory);

        assertThat(memory.getReservedBytes()).isEqualTo(BLOCK_SIZE);
        MemorySegment segment = region.getSegment();
        assertThat(segment.mismatch(MemorySegment.ofArray(new byte[(int) segment.byteSize()])))
                .isEqualTo(-1);
        segment.set(JAVA_LONG, 0, 7);
        assertThat(segment.get(JAVA_LONG, BLOCK_SIZE)).isZero();
        region.freeMemory();
    }

    @Test
    void reserveGivesWayToTheTablesWithinTheLimit() throws InterruptedException {
        fillReserve(3);

        memory.acquireBytes(BLOCK_SIZE + 1);
        memory.setReserveSize(3 * BLOCK_SIZE);

        assertThat(memory.getReservedBytes()).isEqualTo(BLOCK_SIZE);
    }

    @Test
    void loadIsPacedOnlyWhileFramesArrive() {
        memory.setBusy(true);
        assertThat(computeDelayMillis(4L << 30, 0.5, 1_000)).isEqualTo(3_000);
        assertThat(computeDelayMillis(4L << 30, 1, 9_000)).isZero();
        assertThat(computeDelayMillis(1_000_000, 1, 0)).isEqualTo(20);

        memory.setBusy(false);
        assertThat(computeDelayMillis(4L << 30, 0.5, 1_000)).isZero();
    }

    @Test
    void paceFollowsTheUtilization() {
        memory.setUtilization(0.05);
        assertThat(memory.getPacedLoadNanos()).isEqualTo(SECONDS.toNanos(2));

        memory.setUtilization(0.9);
        assertThat(memory.getPacedLoadNanos()).isEqualTo(SECONDS.toNanos(8));
    }

    private long computeDelayMillis(long size, double loadedFraction, long elapsedMillis) {
        return NANOSECONDS.toMillis(memory.computeLoadDelayNanos(
                size, loadedFraction, MILLISECONDS.toNanos(elapsedMillis), SECONDS.toNanos(8)));
    }

    private void fillReserve(int blockCount) throws InterruptedException {
        memory.setReserveSize(blockCount * BLOCK_SIZE);
        while (memory.getReservedBytes() < blockCount * BLOCK_SIZE) {
            Thread.sleep(5);
        }
    }
}
