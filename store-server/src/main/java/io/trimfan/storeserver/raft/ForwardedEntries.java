package io.trimfan.storeserver.raft;

import com.google.common.primitives.Longs;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.backend.StoreFutures;
import io.trimfan.storeserver.peer.PeerMethod;
import io.trimfan.storeserver.state.ByteStrings;
import io.trimfan.storeserver.state.SenderProbe;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Both ends of the calls that take a follower's batches to the leader, and the leader's probes back to their senders. Thread-safe.
 *
 * <p>The body of {@link PeerMethod#PROPOSE_BATCHES} is {@link ByteStrings}: a header, and then the batches. The header has the
 * follower's int32 ID, and an int64 probe ID for each batch, which is 0 if its sender cannot be probed. The body of {@link
 * PeerMethod#PROBE_SENDER} is such an ID and an int64 timeout in milliseconds.
 */
public final class ForwardedEntries {
    /** Every member of a shard with this version has the two methods above. */
    private static final int MIN_RULE_VERSION_OF_PROBES = 4;

    private static final long NO_PROBE_ID = 0;

    private final int nodeId;
    private final ShardPeers peers;
    private final Proposals proposals;
    private final Map<Long, SenderProbe> probesById = new ConcurrentHashMap<>();

    /** Starts at random, so that an ID from before a restart matches nothing. */
    private final AtomicLong lastProbeId = new AtomicLong(new SecureRandom().nextLong(1L << 62));

    ForwardedEntries(int nodeId, ShardPeers peers, Proposals proposals) {
        this.nodeId = nodeId;
        this.peers = peers;
        this.proposals = proposals;
    }

    /** Returns once the leader has ordered {@code batches}. The supplier blocks for their joined results. */
    Supplier<byte[]> forwardBatches(int leaderId, List<ProposedBatch> batches) {
        byte[] proposalId = proposals.getRuleVersion() < MIN_RULE_VERSION_OF_PROBES
                ? callLeader(leaderId, PeerMethod.PROPOSE_ENTRY, ProposedBatch.joinBytes(batches))
                : callLeader(leaderId, PeerMethod.PROPOSE_BATCHES, encodeProposal(batches));
        return () -> callLeader(leaderId, PeerMethod.AWAIT_PROPOSAL, proposalId);
    }

    private byte[] callLeader(int leaderId, PeerMethod method, byte[] body) {
        return peers.callNode(leaderId, method, body, Proposals.COMMIT_TIMEOUT);
    }

    private byte[] encodeProposal(List<ProposedBatch> batches) {
        ByteBuffer header =
                ByteBuffer.allocate(Integer.BYTES + Long.BYTES * batches.size()).putInt(nodeId);
        List<byte[]> parts = new ArrayList<>(List.of(header.array()));
        for (ProposedBatch batch : batches) {
            header.putLong(registerProbe(batch));
            parts.add(batch.bytes());
        }
        return ByteStrings.join(parts);
    }

    private long registerProbe(ProposedBatch batch) {
        SenderProbe probe = batch.probe();
        if (probe == null) {
            return NO_PROBE_ID;
        }
        long probeId = lastProbeId.incrementAndGet();
        probesById.put(probeId, probe);
        var _ = batch.result().whenComplete((_, _) -> probesById.remove(probeId));
        return probeId;
    }

    public byte[] handleProposedEntry(byte[] body) {
        return startProposal(ProposedBatch.splitBytes(body).stream()
                .map(bytes -> new ProposedBatch(bytes, null))
                .toList());
    }

    public byte[] handleProposedBatches(byte[] body) {
        List<byte[]> parts = ProposedBatch.splitBytes(body);
        ByteBuffer header = ByteBuffer.wrap(parts.getFirst());
        int followerId = header.getInt();
        return startProposal(IntStream.range(1, parts.size())
                .mapToObj(index -> {
                    long probeId = header.getLong(Integer.BYTES + Long.BYTES * (index - 1));
                    return new ProposedBatch(
                            parts.get(index), probeId == NO_PROBE_ID ? null : createRemoteProbe(followerId, probeId));
                })
                .toList());
    }

    private byte[] startProposal(List<ProposedBatch> batches) {
        return Longs.toByteArray(proposals.startProposal(batches));
    }

    private SenderProbe createRemoteProbe(int followerId, long probeId) {
        return timeout -> {
            byte[] body = ByteBuffer.allocate(2 * Long.BYTES)
                    .putLong(probeId)
                    .putLong(timeout.toMillis())
                    .array();
            return CompletableFuture.supplyAsync(
                            () -> peers.callNode(followerId, PeerMethod.PROBE_SENDER, body, timeout), Tasks.EXECUTOR)
                    .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
        };
    }

    /** Blocks until the sender has answered, and throws if it does not. */
    public byte[] handleProbe(byte[] body) {
        ByteBuffer fields = ByteBuffer.wrap(body);
        long probeId = fields.getLong();
        SenderProbe probe = probesById.get(probeId);
        if (probe == null) {
            throw new TrimfanException(Code.UNAVAILABLE, "no pending batch has probeId=%d", probeId);
        }
        var _ = StoreFutures.awaitResult(probe.probeSender(Duration.ofMillis(fields.getLong())));
        return new byte[0];
    }
}
