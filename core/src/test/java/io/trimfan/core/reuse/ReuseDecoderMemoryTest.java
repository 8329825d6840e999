package io.trimfan.core.reuse;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.trimfan.core.Bytes;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Feature;
import io.trimfan.core.catalog.Scope;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.catalog.ValueType;
import io.trimfan.core.reuse.ReuseDecoder.Assembled;
import io.trimfan.core.reuse.ReuseDecoder.MissingRows;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ReuseDecoderMemoryTest {
    private static final Feature EMBEDDING =
            Feature.of("embedding", Scope.CANDIDATE, ValueType.FLOAT32).withDimension(1024);
    private static final Signature SIGNATURE = Signature.of(List.of(EMBEDDING));
    private static final int ROW_SIZE = EMBEDDING.getValueSize();
    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    @AutoClose
    private final TrimmedRowCache cache = new TrimmedRowCache(1 << 20);

    private final ReuseDecoder decoder = new ReuseDecoder(cache);

    @Test
    void allocatesNoColumnsIfRowsAreMissing() {
        int rowCount = 30_000;
        for (int missingRowCount : new int[] {rowCount - 1, 1}) {
            long startBytes = THREADS.getCurrentThreadAllocatedBytes();

            MissingRows result = (MissingRows) decodePayload(rowCount, missingRowCount);

            assertThat(THREADS.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(16 << 20);
            assertThat(result.rows().cardinality()).isEqualTo(missingRowCount);
        }
    }

    @Test
    void releasesMemoryOfLargePayload() {
        int rowCount = 15_000;
        long startBytes = measureLiveHeap();

        Assembled result = (Assembled) decodePayload(rowCount, 0);

        assertThat(result.payload().byteSize()).isEqualTo((long) rowCount * ROW_SIZE);
        assertThat(measureLiveHeap() - startBytes).isLessThan(result.payload().byteSize() / 2);
        assertThat(((Assembled) decodePayload(3, 0)).reusedRowCount()).isEqualTo(2);
    }

    @Test
    void refusesRepeatedKeyWhoseRowsExceedPayloadLimit() {
        assertThatThrownBy(() -> decodePayload(Bytes.MAX_BUFFER_SIZE / ROW_SIZE + 1, 0))
                .isInstanceOf(TrimfanException.class)
                .hasMessageContaining("above the limit");
    }

    /** Row 0 is inline, the last {@code missingRowCount} rows are not cached, and the others have the key of row 0. */
    private ReuseDecoder.Result decodePayload(int rowCount, int missingRowCount) {
        int bitSetOffset = Integer.BYTES + rowCount * ReuseFormat.KEY_SIZE;
        int inlineOffset = bitSetOffset + ReuseFormat.getBitSetSize(rowCount);
        ByteBuffer payload = ByteBuffer.allocate(inlineOffset + Integer.BYTES + ROW_SIZE)
                .order(LITTLE_ENDIAN)
                .putInt(0);
        for (int row = 0; row < rowCount; row++) {
            payload.putLong(row < rowCount - missingRowCount ? 0 : row).putLong(1);
        }
        payload.put(bitSetOffset, (byte) 1).putInt(inlineOffset, ROW_SIZE);
        return decoder.decodePayload(SIGNATURE, MemorySegment.ofArray(payload.array()), rowCount);
    }

    private static long measureLiveHeap() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
