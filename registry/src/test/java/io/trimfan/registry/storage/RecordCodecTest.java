package io.trimfan.registry.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.deployment.Topology;
import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
    @Property(seed = "1", tries = 1000)
    void damagedRecordIsRefusedOrIntact(@ForAll byte[] content, @ForAll long seed) {
        byte[] stored = RecordCodec.compressContent(content);
        assertThat(RecordCodec.decompressContent(stored, "/path")).isEqualTo(content);

        Random random = new Random(seed);
        byte[] truncated = Arrays.copyOf(stored, random.nextInt(stored.length));
        assertThatThrownBy(() -> RecordCodec.decompressContent(truncated, "/path"))
                .isInstanceOf(TrimfanException.class);

        stored[random.nextInt(stored.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        try {
            // No checksum covers gzip's timestamp and operating system fields.
            assertThat(RecordCodec.decompressContent(stored, "/path")).isEqualTo(content);
        } catch (TrimfanException e) {
            assertThat(e.getCode()).isEqualTo(TrimfanException.Code.DATA_LOSS);
        }
    }

    @Test
    void laterFormatVersionIsRefused() {
        byte[] stored = RecordCodec.encodeRecord(Topology.EMPTY);
        stored[0] = 2;
        assertThatThrownBy(() -> RecordCodec.decodeRecord(stored, Topology.class, "/path"))
                .hasMessageContaining("/path has format version 2");
    }
}
