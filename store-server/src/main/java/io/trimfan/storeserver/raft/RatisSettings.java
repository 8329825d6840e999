package io.trimfan.storeserver.raft;

import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;

/** The configuration of Ratis. journal/raft-store.md has the measurements behind it. */
final class RatisSettings {
    private static final long MIN_SEGMENT_BYTES = 16 << 10;
    private static final long MAX_SEGMENT_BYTES = 16 << 20;

    private RatisSettings() {}

    static RaftProperties createProperties(Path raftDirectory, long snapshotBytes) {
        RaftProperties properties = new RaftProperties();
        properties.set("raft.rpc.type", new PeerRpcType().name());
        RaftServerConfigKeys.setStorageDir(properties, List.of(raftDirectory.toFile()));
        BiConsumer<String, String> setter = (key, value) -> properties.set("raft.server." + key, value);

        // Heartbeats are 200 ms apart, so the minimum outlasts a stall of 400 ms. A follower notices a lost leader
        // within twice the maximum, and a split vote costs one more, which keeps a failover under 3 s.
        setter.accept("rpc.timeout.min", "650ms");
        setter.accept("rpc.timeout.max", "900ms");
        setter.accept("rpc.sleep.time", "100ms");
        setter.accept("leaderelection.leader.step-down.wait-time", "1s");
        // By default a pause of a minute closes the server. Terms already make a pause safe.
        setter.accept("close.threshold", "3650d");
        // Longer than Membership's timeout for listeners, since one that is down fails the joining of others.
        setter.accept("staging.timeout", "30s");
        // WriterSessions does this cache's job.
        setter.accept("retrycache.expirytime", "1s");

        // The buffers hold the largest entry, which is one batch of ChangeBatch.MAX_BYTES.
        setter.accept("log.appender.buffer.byte-limit", "21MB");
        setter.accept("log.write.buffer.size", "22MB");
        setter.accept("log.appender.snapshot.chunk.size.max", "1MB");
        setter.accept(
                "log.segment.size.max",
                Long.toString(Math.clamp(snapshotBytes / 4, MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES)));
        setter.accept("log.segment.cache.num.max", "2");
        setter.accept("log.purge.upto.snapshot.index", "true");
        setter.accept("log.purge.gap", "1");
        // RaftReceiver passes one append at a time. Ratis's own ordering would run on the common pool, which may be
        // busy.
        setter.accept("log.append-entries.compose.enabled", "false");
        setter.accept("log.log-metadata.enabled", "false");
        // A power loss can tear the last entry on every node at once. The log then ends before the damage, which is
        // safe even if that drops acknowledged entries: the vote guard treats every disk as a possibly old one.
        // A single voter has no guard, and relies on AppliedIndexFile.
        setter.accept("log.corruption.policy", "WARN_AND_RETURN");
        return properties;
    }
}
