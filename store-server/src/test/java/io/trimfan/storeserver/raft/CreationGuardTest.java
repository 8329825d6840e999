package io.trimfan.storeserver.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.trimfan.node.Credentials;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.store.member.NodeStatus.RaftRole;
import io.trimfan.store.member.StoreMember;
import io.trimfan.storeserver.config.StoreNodeOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class CreationGuardTest {
    private static final StoreMember CALLER = StoreMember.parse(4, 0, "s4:7400", false);

    private long elapsedSeconds;
    private final Ticker ticker = new Ticker() {
        @Override
        public long read() {
            return TimeUnit.SECONDS.toNanos(elapsedSeconds);
        }
    };
    private final CreationGuard guard = new CreationGuard(3, ticker);

    @Test
    void blocksUntilVotersHaveHadTimeToPoll() {
        assertThat(guard.blocksCreation()).isTrue();
        elapsedSeconds = 2;
        assertThat(guard.blocksCreation()).isFalse();
    }

    @Test
    void blocksUntilTheVoterStopsPolling() {
        guard.recordPoll(encodeNotice(RaftRole.CANDIDATE, true));

        elapsedSeconds = 9;
        assertThat(guard.blocksCreation()).isTrue();
        assertThat(guard.findPollingVoter()).isEqualTo(CALLER);
        elapsedSeconds = 10;
        assertThat(guard.blocksCreation()).isFalse();
    }

    @Test
    void loadingNodeBlocksButAListenerDoesNot() {
        elapsedSeconds = 2;
        guard.recordPoll(encodeNotice(RaftRole.LISTENER, false));
        assertThat(guard.blocksCreation()).isFalse();

        guard.recordPoll(encodeNotice(RaftRole.STARTING, false));
        assertThat(guard.blocksCreation()).isTrue();
    }

    @Test
    void ignoresAStoreWithAnotherFounderCount() {
        CreationGuard singleMemberGuard = new CreationGuard(1, ticker);

        singleMemberGuard.recordPoll(encodeNotice(RaftRole.LEADER, true));

        assertThat(singleMemberGuard.findPollingVoter()).isNull();
    }

    private static byte[] encodeNotice(RaftRole role, boolean isVoter) {
        List<StoreMember> founders = StoreNodeOptions.parseFounders(List.of("s1:7400", "s2:7400", "s3:7400"));
        return CreationGuard.encodeNotice(
                new StoreNodeOptions(CALLER, founders, Path.of("unused"), "127.0.0.1", Credentials.NONE, 0, 0, true),
                new NodeStatus(
                        new UUID(0, 1),
                        CALLER.id(),
                        0,
                        1,
                        role,
                        false,
                        false,
                        false,
                        null,
                        0,
                        -1,
                        null,
                        "",
                        List.of(CALLER.withVoter(isVoter))));
    }
}
