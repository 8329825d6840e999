package io.trimfan.registryserver;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.TestRegistry;
import io.trimfan.registry.admin.TopologyAdmin;
import io.trimfan.registry.storage.Znodes;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.Op;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class QuotaFreeDatabaseTest {
    @RegisterExtension
    static final TestRegistry REGISTRY = new TestRegistry();

    @Test
    void registryWithMalformedQuotaTakesWritesAndRestarts() throws IOException {
        String quota = "/zookeeper/quota/trimfan";
        REGISTRY.selectServerRoot();
        RegistryClient client = REGISTRY.connectClient();
        client.getSession().runOperation(znodes -> {
            znodes.applyOperations(Stream.of(quota, quota + "/zookeeper_limits", quota + "/zookeeper_stats")
                    .map(path -> znodes.prepareCreate(path, new byte[0], CreateMode.PERSISTENT))
                    .toList());
            znodes.applyOperations(
                    List.of(Op.setData(quota + "/zookeeper_stats", "invalid".getBytes(UTF_8), Znodes.ANY_VERSION)));
            return true;
        });

        new TopologyAdmin(client).addPartitions(List.of("p0"));
        REGISTRY.stopServer();
        REGISTRY.startServer();

        assertThat(new TopologyAdmin(REGISTRY.connectClient()).getTopology().partitions())
                .containsExactly("p0");
    }
}
