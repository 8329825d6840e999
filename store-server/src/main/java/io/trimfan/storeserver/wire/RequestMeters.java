package io.trimfan.storeserver.wire;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.trimfan.store.wire.Request;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The latency and size of the clients' fetches and writes. Thread-safe. */
public final class RequestMeters {
    private static final Duration[] BUCKETS = Stream.iterate(
                    Duration.ofNanos(62_500), bucket -> bucket.toSeconds() < 5, bucket -> bucket.multipliedBy(2))
            .toArray(Duration[]::new);

    private final Timer fetchTimer;
    private final Timer writeTimer;
    private final Counter fetchedBytes;
    private final Counter writtenBytes;

    public RequestMeters(MeterRegistry registry, Tags tags) {
        fetchTimer = Timer.builder("trimfan.store.fetch")
                .tags(tags)
                .serviceLevelObjectives(BUCKETS)
                .register(registry);
        writeTimer = Timer.builder("trimfan.store.write")
                .tags(tags)
                .serviceLevelObjectives(BUCKETS)
                .register(registry);
        fetchedBytes = registry.counter("trimfan.store.fetched.bytes", tags);
        writtenBytes = registry.counter("trimfan.store.written.bytes", tags);
    }

    void recordReply(Request<?> request, long arrivalNanos, int replyBytes) {
        if (request instanceof Request.Fetch fetch) {
            fetchedBytes.increment(replyBytes);
            // A linearizable fetch waits for the next read index, however fast the replica is.
            if (!fetch.linearizable()) {
                fetchTimer.record(System.nanoTime() - arrivalNanos, TimeUnit.NANOSECONDS);
            }
        } else if (request instanceof Request.Write write) {
            writtenBytes.increment(write.batch().length);
            writeTimer.record(System.nanoTime() - arrivalNanos, TimeUnit.NANOSECONDS);
        }
    }
}
