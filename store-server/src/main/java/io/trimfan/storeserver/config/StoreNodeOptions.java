package io.trimfan.storeserver.config;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import io.trimfan.store.member.StoreMember;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of a store node.
 *
 * @param self one of the {@code initialVoters}, or a node that starts as a listener
 * @param initialVoters the voters that the store is created with, in order of ID
 * @param zone the availability zone, or null for none
 * @param host the address to listen on
 * @param snapshotBytes how much log is applied between two snapshots
 * @param voteGuard false only to show that a check detects lost writes
 */
public record StoreNodeOptions(
        StoreMember self,
        List<StoreMember> initialVoters,
        @Nullable String zone,
        Path dataDirectory,
        String host,
        Credentials credentials,
        RowOptions rows,
        long snapshotBytes,
        boolean voteGuard) {
    public static final int VOTERS_PER_SHARD = 3;
    public static final int MAX_SHARD_COUNT = 64;

    public StoreNodeOptions {
        credentials.checkBindAddress(host);
        if (credentials.isEnabled()
                && Stream.of(Role.NODE, Role.ADMIN).anyMatch(role -> credentials.findToken(role) == null)) {
            throw invalidArgument(
                    "a store node requires the node and admin tokens, as in admin.json, but has %s", credentials);
        }
        if (self.shard() < 0 || self.shard() > initialVoters.getLast().shard()) {
            throw invalidArgument(
                    "shard=%d, expected 0 to %d",
                    self.shard(), initialVoters.getLast().shard());
        }
        if (snapshotBytes < 0) {
            throw invalidArgument("snapshotBytes=%d, expected at least 0", snapshotBytes);
        }
    }

    /** Numbers {@code addresses} from 1, and gives every three of them a shard. */
    public static List<StoreMember> parseInitialVoters(List<String> addresses) {
        int count = addresses.size();
        if (count == 0 || (count != 1 && count % VOTERS_PER_SHARD != 0) || count > VOTERS_PER_SHARD * MAX_SHARD_COUNT) {
            throw invalidArgument(
                    "there are %d members, expected 1, or %d for each of up to %d shards",
                    count, VOTERS_PER_SHARD, MAX_SHARD_COUNT);
        }
        if (Set.copyOf(addresses).size() < count) {
            throw invalidArgument("the members %s name an address twice", addresses);
        }
        return IntStream.range(0, count)
                .mapToObj(index -> StoreMember.parse(index + 1, index / VOTERS_PER_SHARD, addresses.get(index), true))
                .toList();
    }

    public int getShardCount() {
        return initialVoters.getLast().shard() + 1;
    }

    public List<StoreMember> getInitialVoters(int shard) {
        return initialVoters.stream()
                .filter(initialVoter -> initialVoter.shard() == shard)
                .toList();
    }
}
