package io.trimfan.storeserver.raft;

import java.io.IOException;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Lets a node vote for a candidate whose promotion its own log lacks, or whose removal only its own log has, as Raft requires.
 * Ratis rejects such a candidate, so the request takes the ID of a voter that it knows. Calls must not overlap with each other or
 * with Ratis's handling of a vote request.
 */
final class CandidateAliases {
    private final RaftServer.Division division;

    /** Ratis would vote again in this term for a candidate with the alias. After a restart, the vote guard prevents that. */
    private long lastAliasTerm = -1;

    CandidateAliases(RaftServer.Division division) {
        this.division = division;
    }

    /** Returns the request for Ratis, and throws if that could give a second vote in its term. */
    RequestVoteRequestProto applyAlias(RequestVoteRequestProto request, LogPosition ownLastEntry) throws IOException {
        if (!request.getPreVote() && request.getCandidateTerm() == lastAliasTerm) {
            throw new IOException("this node has answered another candidate with term=" + lastAliasTerm);
        }
        DivisionInfo info = division.getInfo();
        RaftConfiguration configuration = division.getRaftConf();
        RaftPeerId candidateId = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
        // Only a later log can have later voters. In the current term, Ratis may have voted for the alias already.
        if (configuration.getCurrentPeers().stream()
                        .anyMatch(voter -> voter.getId().equals(candidateId))
                || LogPosition.of(TermIndex.valueOf(request.getCandidateLastEntry()))
                                .compareTo(ownLastEntry)
                        <= 0
                || (!request.getPreVote() && request.getCandidateTerm() <= info.getCurrentTerm())) {
            return request;
        }
        // Ratis has special cases for this node and for its leader.
        Optional<RaftPeerId> alias = configuration.getCurrentPeers().stream()
                .map(RaftPeer::getId)
                .filter(id -> !id.equals(division.getId()) && !id.equals(info.getLeaderId()))
                .findAny();
        if (alias.isEmpty()) {
            return request;
        }
        if (!request.getPreVote()) {
            lastAliasTerm = request.getCandidateTerm();
        }
        return request.toBuilder()
                .setServerRequest(request.getServerRequest().toBuilder()
                        .setRequestorId(alias.get().toByteString()))
                .build();
    }
}
