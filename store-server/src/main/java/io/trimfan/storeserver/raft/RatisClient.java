package io.trimfan.storeserver.raft;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.store.member.StoreMember;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.function.CheckedSupplier;

/** Sends requests to the Ratis server in this process. Every failure is {@code UNAVAILABLE}. Thread-safe. */
final class RatisClient {
    private final RaftServer server;
    private final RaftGroupId groupId;
    private final ClientId clientId = ClientId.randomId();
    private final AtomicLong lastCallId = new AtomicLong();

    RatisClient(RaftServer server, RaftGroupId groupId) {
        this.server = server;
        this.groupId = groupId;
    }

    /** Returns once the entry has its index. The future completes when it is applied. */
    CompletableFuture<RaftClientReply> appendEntry(byte[] entry) {
        return startRequest(() -> server.submitClientRequestAsync(RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setServerId(server.getId())
                .setGroupId(groupId)
                .setCallId(lastCallId.incrementAndGet())
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
                .build()));
    }

    /** Changes the members, unless they differ from {@code expected}. */
    void replaceMembers(List<StoreMember> expected, List<StoreMember> members, Duration timeout) {
        var arguments = SetConfigurationRequest.Arguments.newBuilder()
                .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                .setServersInCurrentConf(selectPeers(expected, true))
                .setListenersInCurrentConf(selectPeers(expected, false))
                .setServersInNewConf(selectPeers(members, true))
                .setListenersInNewConf(selectPeers(members, false))
                .build();
        awaitReply(
                startRequest(() -> server.setConfigurationAsync(new SetConfigurationRequest(
                        clientId, server.getId(), groupId, lastCallId.incrementAndGet(), arguments))),
                timeout);
    }

    private static List<RaftPeer> selectPeers(List<StoreMember> members, boolean voter) {
        return members.stream()
                .filter(member -> member.voter() == voter)
                .map(ShardPeers::toPeer)
                .toList();
    }

    void transferLeadership(RaftPeerId successor, Duration timeout) {
        awaitReply(
                startRequest(() -> server.transferLeadershipAsync(new TransferLeadershipRequest(
                        clientId,
                        server.getId(),
                        groupId,
                        lastCallId.incrementAndGet(),
                        successor,
                        timeout.toMillis()))),
                timeout);
    }

    private static CompletableFuture<RaftClientReply> startRequest(
            CheckedSupplier<CompletableFuture<RaftClientReply>, IOException> request) {
        try {
            return request.get();
        } catch (IOException | RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @CanIgnoreReturnValue
    static RaftClientReply awaitReply(CompletableFuture<RaftClientReply> future, Duration timeout) {
        Throwable failure;
        try {
            RaftClientReply reply = Uninterruptibles.getUninterruptibly(future, timeout);
            if (reply.isSuccess()) {
                return reply;
            }
            failure = reply.getException();
        } catch (ExecutionException | TimeoutException e) {
            failure = Throwables.getRootCause(e);
        }
        throw new TrimfanException(Code.UNAVAILABLE, failure, "the shard did not complete the request: %s", failure);
    }
}
