package io.trimfan.storeserver.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class StoreMemoryTest {
    @ParameterizedTest
    @CsvSource({"1792, 896, 64", "2048, 1024, 128", "4096, 2048, 640", "8192, 2048, 2048"})
    void defaultCacheFitsBesideTheHeap(long totalMegabytes, long heapMegabytes, long cacheMegabytes) {
        assertThat(new StoreMemory(totalMegabytes, heapMegabytes).selectCacheBytes(null))
                .isEqualTo(cacheMegabytes << 20);
    }

    @Test
    void refusalNamesTheMinimum() {
        assertThatThrownBy(() -> new StoreMemory(1791, 895).selectCacheBytes(null))
                .hasMessageContaining("at least 1792 MiB");
        assertThatThrownBy(() -> new StoreMemory(2048, 2048).selectCacheBytes(null))
                .hasMessageContaining("at least 2818 MiB");
        assertThatThrownBy(() -> new StoreMemory(4096, 2048).selectCacheBytes(1281))
                .hasMessageContaining("at least 4097 MiB");
        assertThat(new StoreMemory(4096, 2048).selectCacheBytes(1280)).isEqualTo(1280L << 20);
    }
}
