package io.trimfan.storeserver.raft;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.member.NodeIdentity;
import io.trimfan.store.member.StoreMember;
import io.trimfan.storeserver.peer.PeerClient;
import io.trimfan.storeserver.peer.PeerMethod;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;

/** The other members of a node's shard: their addresses, their form in Ratis, and calls to them. Thread-safe. */
final class ShardPeers {
    private final NodeIdentity identity;
    private final List<StoreMember> founders;
    private final PeerClient client;
    private final Map<Integer, StoreMember> membersById = new ConcurrentHashMap<>();

    ShardPeers(NodeIdentity identity, List<StoreMember> founders, PeerClient client) {
        this.identity = identity;
        this.founders = founders;
        this.client = client;
    }

    static RaftPeerId toPeerId(int nodeId) {
        return RaftPeerId.valueOf(Integer.toString(nodeId));
    }

    static int toNodeId(RaftPeerId peerId) {
        return Integer.parseInt(peerId.toString());
    }

    static RaftPeer toPeer(StoreMember member) {
        return RaftPeer.newBuilder()
                .setId(toPeerId(member.id()))
                .setAddress(member.formatAddress())
                .setStartupRole(member.voter() ? RaftPeerRole.FOLLOWER : RaftPeerRole.LISTENER)
                .build();
    }

    /** A founder's address comes from the options and not from the log, so that it can change. */
    StoreMember toMember(RaftPeer peer, boolean voter) {
        int nodeId = toNodeId(peer.getId());
        return nodeId <= founders.size()
                ? founders.get(nodeId - 1).withVoter(voter)
                : StoreMember.parse(nodeId, identity.shard(), peer.getAddress(), voter);
    }

    void addMember(StoreMember member) {
        membersById.put(member.id(), member);
    }

    /** See {@link PeerClient#call}. */
    @CanIgnoreReturnValue
    byte[] callNode(int nodeId, PeerMethod method, byte[] body, Duration timeout) {
        StoreMember member = nodeId <= founders.size() ? founders.get(nodeId - 1) : membersById.get(nodeId);
        if (member == null) {
            throw new TrimfanException(Code.UNAVAILABLE, "the address of store node %d is not known yet", nodeId);
        }
        return client.call(member, identity.withNodeId(nodeId), method, body, timeout);
    }
}
