package io.trimfan.cli.store;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.cli.option.ZoneOption;
import io.trimfan.node.Credentials;
import io.trimfan.store.member.StoreMember;
import io.trimfan.storeserver.StoreNode;
import io.trimfan.storeserver.config.RowOptions;
import io.trimfan.storeserver.config.StoreMemory;
import io.trimfan.storeserver.config.StoreNodeOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code trimfan store}. On SIGTERM, a leader first hands over to another voter. */
@Command(name = "store", description = "Run one node of the replicated feature store in the foreground.")
public final class StoreCommand implements Callable<Integer> {
    @Option(
            names = "--id",
            paramLabel = "N",
            description =
                    "This node's 1-based index in --members, or a higher unique number for a listener. Default: 1.")
    private int id = 1;

    @Option(
            names = "--members",
            split = ",",
            defaultValue = "127.0.0.1:7400",
            paramLabel = "MEMBER",
            description =
                    "HOST:PORT[:PEER_PORT:ADMIN_PORT] of the voters that the store is created with, in the same order on"
                            + " each node. Every three are a shard. The other ports default to the two after PORT. Default: 127.0.0.1:7400.")
    private List<String> members;

    @Option(names = "--shard", paramLabel = "N", description = "The shard of a listener, from 0. Default: 0.")
    private @Nullable Integer shard;

    @Option(names = "--advertise", paramLabel = "MEMBER", description = "The address and ports of a listener.")
    private @Nullable String advertisedAddress;

    @Option(
            names = "--data-directory",
            required = true,
            paramLabel = "DIRECTORY",
            description = "Where this node keeps its data.")
    private Path dataDirectory;

    @Option(names = "--host", paramLabel = "HOST", description = "The address to listen on. Default: 127.0.0.1.")
    private String host = "127.0.0.1";

    @Mixin
    private ZoneOption zone;

    @Option(
            names = "--credentials",
            paramLabel = "FILE",
            description = "Tokens and TLS files. Required beyond loopback.")
    private @Nullable Path credentialsFile;

    @Option(
            names = "--row-cache-megabytes",
            paramLabel = "N",
            description =
                    "The limit on the cache of rows, which is outside the heap. Default: a quarter of the memory, or less below 6 GiB.")
    private @Nullable Integer rowCacheMegabytes;

    // Fault tests lower this, so that their small rows are in blob files. A higher one keeps large rows in the
    // tables, which saves disk space and multiplies the disk's writes. See journal/users-on-disk.md.
    @Option(names = "--min-blob-bytes", hidden = true)
    private int minBlobBytes = RowOptions.DEFAULT_MIN_BLOB_BYTES;

    // Fault tests lower this, so that short runs purge the log and install snapshots.
    @Option(names = "--snapshot-megabytes", hidden = true)
    private int snapshotMegabytes = 256;

    // This gains nothing and loses writes. bin/check-store sets it to show that it detects that. See
    // journal/raft-store.md.
    @Option(names = "--unsafe-disable-vote-guard", hidden = true)
    private boolean voteGuardDisabled;

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<StoreMember> initialVoters = StoreNodeOptions.parseInitialVoters(members);
        StoreNode node = new StoreNode(new StoreNodeOptions(
                selectSelf(initialVoters),
                initialVoters,
                zone.findZone(),
                dataDirectory,
                host,
                Credentials.load(credentialsFile),
                new RowOptions(StoreMemory.ofThisProcess().selectCacheBytes(rowCacheMegabytes), minBlobBytes),
                (long) snapshotMegabytes << 20,
                !voteGuardDisabled));
        Runtime.getRuntime().addShutdownHook(new Thread(node::close));
        Thread.currentThread().join();
        return 0;
    }

    private StoreMember selectSelf(List<StoreMember> initialVoters) {
        if (id > initialVoters.size() && advertisedAddress != null) {
            return StoreMember.parse(id, shard == null ? 0 : shard, advertisedAddress, false);
        }
        if (id < 1 || id > initialVoters.size()) {
            throw invalidArgument(
                    "id=%d, expected 1 to %d, or a higher one with --advertise for a listener",
                    id, initialVoters.size());
        }
        if (shard != null || advertisedAddress != null) {
            throw invalidArgument("--shard and --advertise are for listeners, but id=%d is in --members", id);
        }
        return initialVoters.get(id - 1);
    }
}
