package io.trimfan.microbench.format;

import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Setup;

/** Empties the core's L1 and L2 caches before each invocation, as a server's socket I/O does between requests. */
public abstract class ColdCacheBenchmark extends FormatBenchmark {
    private static final int CACHE_LINE_SIZE = 64;

    private final byte[] evictionBuffer = new byte[3 << 20];

    @Setup(Level.Invocation)
    public void evictCpuCaches() {
        for (int offset = 0; offset < evictionBuffer.length; offset += CACHE_LINE_SIZE) {
            evictionBuffer[offset]++;
        }
    }
}
