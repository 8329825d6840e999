package io.trimfan.storeserver.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.storeserver.TestStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.SizeInBytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ratis's log without its own eviction thread. */
final class LogEvictionTest {
    private static final int SEGMENT_COUNT = 8;

    @TempDir
    private Path directory;

    private SegmentedRaftLog openLog() throws IOException {
        RaftStorage storage = RaftStorage.newBuilder()
                .setDirectory(directory.toFile())
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setStorageFreeSpaceMin(SizeInBytes.ZERO)
                .build();
        storage.initialize();
        SegmentedRaftLog log = SegmentedRaftLog.newBuilder()
                .setMemberId(RaftGroupMemberId.valueOf(ShardPeers.toPeerId(1), RaftGroupId.randomId()))
                .setStateMachine(new BaseStateMachine())
                .setStorage(storage)
                .setProperties(RatisSettings.createProperties(directory, 0))
                .build();
        log.open(RaftLog.INVALID_LOG_INDEX, null);
        RatisInternals.stopEvictionThread(log);
        return log;
    }

    /** Each entry starts a segment, because it has a new term. */
    private static void appendSegments(RaftLog log) {
        for (int index = 0; index < SEGMENT_COUNT; index++) {
            log.appendEntry(LogEntryProto.newBuilder()
                            .setTerm(index + 1L)
                            .setIndex(index)
                            .setStateMachineLogEntry(
                                    StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFromUtf8("entry")))
                            .build())
                    .join();
        }
    }

    @Test
    void theLogClosesWhileAnEvictionIsDue() throws IOException {
        SegmentedRaftLog log = openLog();
        FutureTask<Boolean> closing = new FutureTask<>(() -> {
            try (var _ = log.writeLock()) {
                appendSegments(log);
                // An eviction thread would reach the lock meanwhile.
                Thread.sleep(Duration.ofMillis(200));
                log.close();
                return true;
            }
        });

        Thread.ofPlatform().daemon().start(closing);

        assertThat(closing).succeedsWithin(TestStore.TIMEOUT);
    }

    @Test
    void anEvictionDropsSegmentsFromMemory() throws IOException {
        try (SegmentedRaftLog log = openLog()) {
            appendSegments(log);

            RatisInternals.evictSegments(log);

            try (Stream<Path> files = Files.list(directory.resolve("current"))) {
                for (Path file : files.toList()) {
                    Files.delete(file);
                }
            }
            assertThatThrownBy(() -> {
                        for (int index = 0; index < SEGMENT_COUNT; index++) {
                            var _ = log.get(index);
                        }
                    })
                    .isInstanceOf(RaftLogIOException.class);
        }
    }

    @Test
    void anEvictionAlsoDropsTheSegmentsThatAreNotYetApplied() throws IOException {
        try (SegmentedRaftLog log = openLog()) {
            appendSegments(log);

            RatisInternals.evictSegments(log);

            FileUtils.deleteFully(directory.resolve("current"));
            assertThatThrownBy(() -> log.get(SEGMENT_COUNT / 2 - 1)).isInstanceOf(RaftLogIOException.class);
        }
    }

    @Test
    void aNodeHasNoEvictionThread() throws IOException {
        try (TestStore store = new TestStore(directory, 1)) {
            store.startAll();
            String groupName = RaftGroupId.valueOf(
                            store.getReplica(1).getStatus().storeId())
                    .toString();

            assertThat(Thread.getAllStackTraces().keySet())
                    .extracting(Thread::getName)
                    .filteredOn(name -> name.contains(groupName))
                    .isNotEmpty()
                    .noneMatch(name -> name.contains("cacheEviction"));
        }
    }
}
