package io.trimfan.storeserver.raft;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.member.NodeIdentity;
import io.trimfan.store.member.StoreMember;
import io.trimfan.storeserver.peer.PeerClient;
import io.trimfan.storeserver.peer.PeerMethod;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;

/** The other members of a node's shard: their addresses, their form in Ratis, and calls to them. Thread-safe. */
final class ShardPeers {
    private final NodeIdentity identity;
    private final MemberAddresses addresses;
    private final PeerClient client;
    private final Map<Integer, StoreMember> membersById = new ConcurrentHashMap<>();

    ShardPeers(NodeIdentity identity, MemberAddresses addresses, PeerClient client) {
        this.identity = identity;
        this.addresses = addresses;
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

    /** Returns the member at its current address. */
    StoreMember toMember(RaftPeer peer, boolean voter) {
        StoreMember member = addresses.findMember(toNodeId(peer.getId()));
        return (member != null ? member : parsePeer(peer)).withVoter(voter);
    }

    StoreMember parsePeer(RaftPeer peer) {
        return StoreMember.parse(toNodeId(peer.getId()), identity.shard(), peer.getAddress(), false);
    }

    /** Takes a member as the log or the leader lists it. */
    void addMember(StoreMember member) {
        StoreMember previous = membersById.put(member.id(), member);
        if (previous != null && !MemberAddresses.haveSameAddress(previous, member)) {
            addresses.forgetAddress(member.id());
        }
    }

    /** Takes the address that a member itself has announced. */
    void moveMember(StoreMember member) {
        addMember(member);
        addresses.recordAddress(member);
    }

    /** See {@link PeerClient#call}. */
    @CanIgnoreReturnValue
    byte[] callNode(int nodeId, PeerMethod method, byte[] body, Duration timeout) {
        StoreMember current = addresses.findMember(nodeId);
        StoreMember member = current != null ? current : membersById.get(nodeId);
        if (member == null) {
            throw new TrimfanException(Code.UNAVAILABLE, "the address of store node %d is not known yet", nodeId);
        }
        return client.call(member, identity.withNodeId(nodeId), method, body, timeout);
    }
}
