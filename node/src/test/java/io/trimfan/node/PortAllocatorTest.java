package io.trimfan.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PortAllocatorTest {
    private static final int FIRST_EPHEMERAL_PORT = 32_768;

    @Test
    void prefersBlocksBelowALoweredEphemeralRange() {
        List<Integer> blockStarts = PortAllocator.listBlockStarts(16_384);

        assertThat(blockStarts).hasSize(300).doesNotHaveDuplicates();
        assertThat(blockStarts.subList(0, 96)).allMatch(port -> port < 16_384);
    }

    /** Without reservations, two of 60 random blocks out of 300 would coincide with probability 0.998. */
    @Test
    void concurrentAllocatorsGetDistinctPortsBelowTheEphemeralRange() {
        List<PortAllocator> allocators =
                Stream.generate(PortAllocator::new).limit(30).toList();
        try {
            List<Integer> ports = allocators.parallelStream()
                    .flatMap(allocator ->
                            Stream.generate(allocator::allocatePort).limit(100))
                    .toList();

            assertThat(ports).hasSize(3000).doesNotHaveDuplicates().allMatch(port -> port < FIRST_EPHEMERAL_PORT);
        } finally {
            allocators.forEach(PortAllocator::close);
        }
    }
}
