package io.trimfan.store.valkey;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.store.FeatureStoreContract.createGroup;
import static io.trimfan.store.FeatureStoreContract.createWrites;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.trimfan.store.FeatureStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The JDK reads its resolver's settings once, so the store runs in another process. */
class ValkeyHostNameTest {
    /** Writes a row, moves the name in the hosts file to 127.0.0.2, and waits for that server's empty database. */
    static final class ClientProcess {
        private ClientProcess() {}

        public static void main(String[] arguments) throws IOException {
            Path hostsFile =
                    Files.writeString(Path.of(System.getProperty("jdk.net.hosts.file")), "127.0.0.1 store.test\n");
            try (FeatureStore store = FeatureStore.open(arguments[0])) {
                awaitResult(store.writeRows(CANDIDATE, createWrites(1, 1, createGroup("tags"))));
                Files.writeString(hostsFile, "127.0.0.2 store.test\n");
                await().atMost(ValkeyServer.TIMEOUT)
                        .ignoreExceptions()
                        .until(() -> awaitResult(store.fetchRows(CANDIDATE, new long[] {1}))[0] == null);
            }
        }
    }

    @Test
    void storeFollowsItsHostNameToAnotherPrimary(@TempDir Path directory) throws Exception {
        try (ValkeyServer oldPrimary = new ValkeyServer(directory.resolve("old"));
                ValkeyServer newPrimary = new ValkeyServer(directory.resolve("new"))) {
            newPrimary.killProcess();
            newPrimary.addArguments("--bind 127.0.0.2 --protected-mode no --port " + oldPrimary.getPort());
            newPrimary.startProcess();

            Process client = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-Djdk.net.hosts.file=" + directory.resolve("hosts"),
                            "-Dsun.net.inetaddr.ttl=1",
                            "-cp",
                            System.getProperty("java.class.path"),
                            ClientProcess.class.getName(),
                            "valkey://store.test:%d?durability=rebuildable".formatted(oldPrimary.getPort()))
                    .redirectErrorStream(true)
                    .start();

            String output = client.inputReader().readAllAsString();
            assertThat(client.waitFor()).as(output).isZero();
        }
    }
}
