package io.trimfan.storeserver.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.ServerImplUtils;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

/** Node 1 follows node 2 in term 5, and its log lists the voters 1, 2 and 3. */
final class CandidateAliasesTest {
    private static final LogPosition OWN_LAST_ENTRY = new LogPosition(5, 10);

    private CandidateAliases aliases = new CandidateAliases(createDivision(createPeers("1", "2", "3"), List.of()));

    @Test
    void onlyAnUnknownCandidateWithALaterLogAndTermGetsAnAlias() throws IOException {
        assertThat(resolveCandidate(4, 6, 10)).isEqualTo(4);
        assertThat(resolveCandidate(4, 5, 11)).isEqualTo(4);
        assertThat(resolveCandidate(2, 6, 11)).isEqualTo(2);
        assertThat(resolveCandidate(4, 7, 11)).isEqualTo(3);
    }

    @Test
    void termOfAnAliasHasNoSecondCandidate() throws IOException {
        assertThat(resolveCandidate(4, 6, 11)).isEqualTo(3);

        assertThatIOException().isThrownBy(() -> resolveCandidate(3, 6, 11));
        assertThatIOException().isThrownBy(() -> resolveCandidate(5, 6, 11));
        assertThat(resolveCandidate(3, 7, 11)).isEqualTo(3);
    }

    @Test
    void oldVoterOfAJointConfigurationGetsAnAliasOnlyWithALaterLog() throws IOException {
        aliases = new CandidateAliases(createDivision(createPeers("1", "2", "4"), createPeers("1", "2", "3")));

        assertThat(resolveCandidate(3, 6, 10)).isEqualTo(3);
        assertThat(resolveCandidate(3, 6, 11)).isEqualTo(4);
    }

    private int resolveCandidate(int nodeId, long term, long lastIndex) throws IOException {
        RequestVoteRequestProto request = RequestVoteRequestProto.newBuilder()
                .setServerRequest(RaftRpcRequestProto.newBuilder()
                        .setRequestorId(ShardPeers.toPeerId(nodeId).toByteString()))
                .setCandidateTerm(term)
                .setCandidateLastEntry(TermIndex.valueOf(5, lastIndex).toProto())
                .build();
        return ShardPeers.toNodeId(RaftPeerId.valueOf(
                aliases.applyAlias(request, OWN_LAST_ENTRY).getServerRequest().getRequestorId()));
    }

    private static List<RaftPeer> createPeers(String... ids) {
        return Stream.of(ids).map(id -> RaftPeer.newBuilder().setId(id).build()).toList();
    }

    private static RaftServer.Division createDivision(List<RaftPeer> voters, List<RaftPeer> oldVoters) {
        RaftConfiguration configuration =
                ServerImplUtils.newRaftConfiguration(voters, List.of(), 0, oldVoters, List.of());
        DivisionInfo info = Reflection.newProxy(
                DivisionInfo.class,
                (_, method, _) -> method.getName().equals("getLeaderId") ? ShardPeers.toPeerId(2) : (Object) 5L);
        return Reflection.newProxy(RaftServer.Division.class, (_, method, _) -> switch (method.getName()) {
            case "getInfo" -> info;
            case "getRaftConf" -> configuration;
            default -> ShardPeers.toPeerId(1);
        });
    }
}
