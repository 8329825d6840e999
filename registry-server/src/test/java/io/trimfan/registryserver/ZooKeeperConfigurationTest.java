package io.trimfan.registryserver;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.registry.TestRegistry;
import org.apache.zookeeper.server.quorum.Learner;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ZooKeeperConfigurationTest {
    @RegisterExtension
    static final TestRegistry REGISTRY = new TestRegistry();

    /** ZooKeeper ignores a misspelled setting, and one that is made after it has loaded these classes. */
    @Test
    void runningMemberClosesQuorumSocketsAsynchronously() {
        assertThat(LearnerHandler.closeSocketAsync).isTrue();
        assertThat(Learner.closeSocketAsync).isTrue();
    }
}
