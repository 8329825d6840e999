package io.trimfan.registryserver;

import static io.trimfan.node.PortAllocator.reservePortUntilExit;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.trimfan.node.Credentials;
import io.trimfan.registry.admin.CreationRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RegistryServerTest {
    /** The command exits with 0 only if {@code awaitTermination} returns. */
    @Test
    void memberFailsIfZooKeeperStopsByItself(@TempDir Path directory) throws IOException {
        MemberAddress member =
                new MemberAddress("127.0.0.1", reservePortUntilExit(), reservePortUntilExit(), reservePortUntilExit());
        RegistryOptions options = new RegistryOptions(
                1, null, directory, "127.0.0.1", reservePortUntilExit(), List.of(member), Credentials.NONE);
        new CreationRequest(directory).createFile();
        try (RegistryServer server = RegistryServer.start(options)) {
            await().atMost(Duration.ofSeconds(60)).until(server::isReady);

            for (Thread thread : Thread.getAllStackTraces().keySet()) {
                if (thread instanceof QuorumPeer peer && peer.getClientPort() == options.clientPort()) {
                    peer.shutdown();
                }
            }

            assertThatThrownBy(server::awaitTermination).hasMessageContaining("ZooKeeper stopped");
        }
    }
}
