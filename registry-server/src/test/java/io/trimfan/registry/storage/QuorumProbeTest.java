package io.trimfan.registry.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.apache.zookeeper.client.ZKClientConfig;
import org.junit.jupiter.api.Test;

class QuorumProbeTest {
    @Test
    void oneUnresponsiveMemberAndTwoThatAreDownHaveNoQuorum() throws IOException {
        try (ServerSocket member = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            QuorumProbe probe =
                    new QuorumProbe("127.0.0.1:1,127.0.0.1:1,127.0.0.1:" + member.getLocalPort(), new ZKClientConfig());

            assertThat(probe.isQuorumUnresponsive()).isTrue();
        }
    }
}
