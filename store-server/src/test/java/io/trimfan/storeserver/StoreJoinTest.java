package io.trimfan.storeserver;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.node.Credentials;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.store.member.StoreMember;
import io.trimfan.storeserver.config.StoreNodeOptions;
import io.trimfan.storeserver.raft.PeerState;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** All six founders of two shards are empty. */
final class StoreJoinTest {
    private final List<StoreMember> founders = StoreNodeOptions.parseFounders(
            IntStream.rangeClosed(1, 6).mapToObj("s%d:7400"::formatted).toList());

    @Test
    void votersThatPollMostFoundersOfAShardPreventCreationDespiteAnOverride() {
        assertThat(createsStore(Set.of(1, 2))).isFalse();
        assertThat(createsStore(Set.of(4, 5, 6))).isFalse();
    }

    @Test
    void newStoreMayTakeOneAddressOfEachShard() {
        assertThat(createsStore(Set.of())).isTrue();
        assertThat(createsStore(Set.of(1, 4))).isTrue();
    }

    private boolean createsStore(Set<Integer> polledIds) {
        StoreNodeOptions options = new StoreNodeOptions(
                founders.getFirst(), founders, Path.of("unused"), "127.0.0.1", Credentials.NONE, 0, 0, true);
        List<PeerState> states = founders.stream()
                .map(founder -> createState(founder, polledIds.contains(founder.id())))
                .toList();
        return StoreJoin.selectStore(options, states.getFirst().diskId(), states, true) != null;
    }

    private PeerState createState(StoreMember founder, boolean blocksCreation) {
        NodeStatus status = new NodeStatus(
                null,
                founder.id(),
                founder.shard(),
                2,
                NodeStatus.RaftRole.STARTING,
                false,
                false,
                false,
                null,
                0,
                -1,
                null,
                "",
                founders);
        return new PeerState(
                status, new UUID(0, founder.id()), List.of(), null, false, null, null, null, blocksCreation);
    }
}
