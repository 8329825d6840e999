package io.trimfan.root.fetch;

import io.trimfan.stream.ResidentSetChannel;
import io.trimfan.stream.subscriber.PublisherDirectory;
import io.trimfan.stream.wire.RequestSample;
import io.trimfan.stream.wire.ResidentSetStatus;
import io.trimfan.transport.Scheduler;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/**
 * Tells the publishers which candidates are requested, while only some are resident. The sample is the first requests of each tick, so
 * any other request costs one atomic addition. While all candidates are resident, it costs one read. Thread-safe.
 */
public final class RequestSampler {
    private final AtomicLong requestedCount = new AtomicLong();
    private final Queue<long[]> sampledRequests = new ConcurrentLinkedQueue<>();
    private volatile int sampleSize;

    public void recordRequest(long[] ids) {
        int size = sampleSize;
        if (size > 0) {
            long room = size - requestedCount.getAndAdd(ids.length);
            if (room > 0) {
                sampledRequests.add(selectIds(ids, (int) Math.min(room, ids.length)));
            }
        }
    }

    /** Sends a sample now and at every later tick. It runs on {@code scheduler}, which is that of {@code channel}. */
    public void sendSamples(ResidentSetChannel channel, Scheduler scheduler) {
        scheduler.schedule(PublisherDirectory.TICK_NANOS, () -> sendSamples(channel, scheduler));
        if (sampleSize > 0) {
            LongStream.Builder ids = LongStream.builder();
            for (long[] request; (request = sampledRequests.poll()) != null; ) {
                Arrays.stream(request).forEach(ids);
            }
            // An empty sample tells the publishers how many roots there are.
            channel.sendSample(new RequestSample(
                    requestedCount.getAndSet(0),
                    ids.build().limit(RequestSample.MAX_SIZE).toArray()));
        }
        // During a failover, the standbys still need samples.
        ResidentSetStatus status = channel.findStatus();
        sampleSize = status == null ? sampleSize : status.sampleSize();
    }

    /** Spreads them over the request, whose order may follow popularity. */
    private static long[] selectIds(long[] ids, int count) {
        long[] selected = new long[count];
        Arrays.setAll(selected, index -> ids[(int) ((long) index * ids.length / count)]);
        return selected;
    }
}
