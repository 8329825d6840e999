package io.trimfan.storeserver.wire;

import io.netty.channel.Channel;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.wire.StoreCodec;
import io.trimfan.store.wire.StoreMessage;
import io.trimfan.storeserver.state.SenderProbe;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The probes of one client connection. Thread-safe. */
final class ClientProbes implements SenderProbe {
    private final Channel channel;
    private final AtomicLong lastProbeId = new AtomicLong();
    private final Map<Long, CompletableFuture<Boolean>> answersByProbeId = new ConcurrentHashMap<>();

    ClientProbes(Channel channel) {
        this.channel = channel;
        var _ = channel.closeFuture().addListener(_ -> answersByProbeId.values().forEach(ClientProbes::failProbe));
    }

    @Override
    public CompletableFuture<?> probeSender(Duration timeout) {
        long probeId = lastProbeId.incrementAndGet();
        CompletableFuture<Boolean> answer = new CompletableFuture<>();
        answersByProbeId.put(probeId, answer);
        var _ = channel.writeAndFlush(StoreCodec.encode(probeId, new StoreMessage.Probe()))
                .addListener(write -> {
                    if (!write.isSuccess()) {
                        failProbe(answer);
                    }
                });
        return answer.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((_, _) -> answersByProbeId.remove(probeId));
    }

    /** Ignores an answer that follows its timeout. */
    void recordAnswer(long probeId) {
        CompletableFuture<Boolean> answer = answersByProbeId.get(probeId);
        if (answer != null) {
            answer.complete(true);
        }
    }

    private static void failProbe(CompletableFuture<Boolean> answer) {
        answer.completeExceptionally(new TrimfanException(Code.UNAVAILABLE, "the client's connection is closed"));
    }
}
