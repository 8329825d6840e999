package io.trimfan.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.trimfan.launcher.StoreSpec;
import io.trimfan.node.Role;
import io.trimfan.registry.RegistryClient;
import io.trimfan.root.CommitWitness;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.backend.StoreScan;
import io.trimfan.store.backend.StoreUri;
import io.trimfan.store.valkey.ExternalValkey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A Valkey server loses writes while no root runs. A post's score is its {@code likes}. */
class ValkeyLossTest {
    private static final String CATALOG = """
            {"features":[{"name":"likes","scope":"candidate","type":"int32"}]}""";

    @AutoClose
    private ExternalValkey valkey;

    @AutoClose
    private TestCluster cluster;

    @Test
    void lossIsNoticedByARootThatStartsAfterItAndARestoreIsNoLoss(@TempDir Path directory) throws IOException {
        valkey = new ExternalValkey(directory);
        cluster = TestCluster.start(
                1, spec -> spec.replicaCount(1).featureStore(new StoreSpec.External(valkey.getUri())));
        cluster.runCommand("catalog", "apply", cluster.writeFile("catalog.json", CATALOG));
        cluster.runCommand("model", "publish", "click", "--version=1", cluster.writeFile("model.json", """
                {"format":"linear","terms":[{"feature":"likes","weight":1}]}"""));
        cluster.runCommand("model", "deploy", "click", "--version=1", "--partitions=p0");
        assertThat(loadLikes(1).exitCode()).isZero();
        Path oldData = valkey.copyData();
        await().atMost(TestCluster.TIMEOUT)
                .until(() -> cluster.sendPost("r0", "/v1/features/write", Role.WRITE, """
                                {"scope":"candidate","rows":[{"id":1,"likes":2}]}""")
                                .statusCode()
                        == 200);

        cluster.getProcesses().stopNode("r0");
        valkey.restartWithData(oldData);
        startRoot();
        assertThat(scoreCandidate().toString()).contains("FETCH_FAILED");
        cluster.runCommand("admin", "accept-store-restore");
        awaitScore(1);

        cluster.getProcesses().stopNode("r0");
        Path acceptedData = valkey.copyData();
        assertThat(loadLikes(3).exitCode()).isZero();
        Path backup = directory.resolve("features-backup");
        cluster.runCommand("features", "backup", backup);
        String aliasUri = valkey.getUri().replace("127.0.0.1", "localhost");
        assertThat(aliasUri).contains("localhost");
        // Each command gets a disk without the note that the previous one left.
        for (Object[] arguments : new Object[][] {
            {"admin", "store-status"},
            {"features", "get", 1, "--scope=candidate"},
            {"features", "delete", 1, "--scope=candidate"},
            {"features", "delete", 1, "--scope=candidate", "--feature-store", aliasUri},
            {"features", "copy", "--from", aliasUri, "--to", "sqlite:" + directory.resolve("alias-copy.db")},
            {"features", "backup", directory.resolve("stale-backup")},
            {"features", "copy", "--from", valkey.getUri(), "--to", "sqlite:" + directory.resolve("copy.db")}
        }) {
            valkey.restartWithData(acceptedData);
            assertThat(cluster.tryCommand(arguments).toString()).contains("lacks acknowledged writes");
        }
        valkey.restartWithData(acceptedData);
        // A server at maxmemory rejects the note.
        valkey.exhaustMemory();
        assertThat(cluster.tryCommand("features", "backup", directory.resolve("unnoted-backup"))
                        .toString())
                .contains("lacks acknowledged writes", "maxmemory");
        valkey.restartWithData(acceptedData);
        assertThat(loadLikes(4).toString()).contains("lacks acknowledged writes");

        valkey.flushAll();
        importWithoutFinishing(backup, "sqlite:" + directory.resolve("restored.db"));
        assertThat(cluster.tryCommand("admin", "store-status").toString()).contains("lacks acknowledged writes");

        valkey.flushAll();
        cluster.runCommand("features", "restore", backup);
        startRoot();
        awaitScore(3);
    }

    @Test
    void commandsWithoutARootRecordTheirWritesAndDuplicateNoUncheckedStore(@TempDir Path directory) throws IOException {
        valkey = new ExternalValkey(directory);
        cluster = TestCluster.start(
                1, spec -> spec.replicaCount(1).featureStore(new StoreSpec.External(valkey.getUri())));
        cluster.getProcesses().stopNode("r0");
        Path catalog = cluster.writeFile("catalog.json", CATALOG);
        Path rows = cluster.writeFile("likes.csv", "id,likes\n1,1\n2,2\n");
        Object[] load = {"features", "load", rows, "--scope=candidate", "--catalog", catalog};
        Object[] delete = {"features", "delete", 1, "--scope=candidate"};
        cluster.runCommand(load);
        for (Object[] change : List.of(delete, load)) {
            Path oldData = valkey.copyData();
            cluster.runCommand(change);
            valkey.restartWithData(oldData);
            assertThat(cluster.tryCommand(change).toString()).contains("lacks acknowledged writes");
            cluster.runCommand("admin", "accept-store-restore");
        }

        List.of("registry-1", "registry-2", "registry-3").forEach(cluster.getProcesses()::killNode);
        Path backup = directory.resolve("features-backup");
        Path copy = directory.resolve("copy.db");
        for (Cli.Result refusal : List.of(
                cluster.tryCommand("features", "backup", backup),
                cluster.tryCommand("features", "copy", "--from", valkey.getUri(), "--to", "sqlite:" + copy))) {
            assertThat(refusal.exitCode()).isNotZero();
            assertThat(refusal.toString()).contains("--allow-unchecked");
        }
        assertThat(List.of(backup, copy)).noneMatch(Files::exists);
        for (Object[] command :
                List.of(load, delete, new Object[] {"features", "backup", backup, "--allow-unchecked"})) {
            assertThat(cluster.runCommand(command).toString()).contains("Warning: cannot check");
        }
    }

    @Test
    void lossOfARestoreOrACopyIsNoticedWithoutARoot(@TempDir Path directory) throws IOException {
        valkey = new ExternalValkey(directory);
        cluster = TestCluster.start(
                1, spec -> spec.replicaCount(1).featureStore(new StoreSpec.External(valkey.getUri())));
        cluster.getProcesses().stopNode("r0");
        cluster.runCommand("catalog", "apply", cluster.writeFile("catalog.json", CATALOG));
        assertThat(loadLikes(1).exitCode()).isZero();
        Path backup = directory.resolve("features-backup");
        String otherUri = "sqlite:" + directory.resolve("other.db");
        cluster.runCommand("features", "backup", backup);
        cluster.runCommand("features", "restore", backup, "--feature-store", otherUri);

        for (Object[] transfer : new Object[][] {
            {"features", "restore", backup},
            {"features", "copy", "--from", otherUri, "--to", valkey.getUri(), "--keep-source-writable"}
        }) {
            Path oldData = valkey.copyData();
            valkey.flushAll();
            cluster.runCommand(transfer);
            cluster.runCommand("features", "get", 1, "--scope=candidate");
            valkey.restartWithData(oldData);

            assertThat(cluster.tryCommand("features", "get", 1, "--scope=candidate")
                            .toString())
                    .contains("lacks acknowledged writes");
            cluster.runCommand("admin", "accept-store-restore");
        }
    }

    @Test
    void rootThatWasPausedDuringALoadNoticesItsLoss(@TempDir Path directory) throws IOException {
        valkey = new ExternalValkey(directory);
        cluster = TestCluster.start(
                1, spec -> spec.replicaCount(1).featureStore(new StoreSpec.External(valkey.getUri())));
        cluster.runCommand("catalog", "apply", cluster.writeFile("catalog.json", CATALOG));
        cluster.runCommand("model", "publish", "click", "--version=1", cluster.writeFile("model.json", """
                {"format":"linear","terms":[{"feature":"likes","weight":1}]}"""));
        cluster.runCommand("model", "deploy", "click", "--version=1", "--partitions=p0");
        assertThat(loadLikes(1).exitCode()).isZero();
        awaitScore(1);
        Path oldData = valkey.copyData();

        cluster.getProcesses().pauseNode("r0");
        assertThat(loadLikes(2).exitCode()).isZero();
        valkey.restartWithData(oldData);
        cluster.getProcesses().resumeNode("r0");

        await().atMost(TestCluster.TIMEOUT).until(valkey::hasNoteOfLoss);
    }

    @Test
    void targetOfACopyIsRecordedAndDoesNotHideLaterWritesOfItsSource(@TempDir Path directory) throws IOException {
        valkey = new ExternalValkey(Files.createDirectory(directory.resolve("primary")));
        cluster = TestCluster.start(
                1, spec -> spec.replicaCount(1).featureStore(new StoreSpec.External(valkey.getUri())));
        cluster.getProcesses().stopNode("r0");
        cluster.runCommand("catalog", "apply", cluster.writeFile("catalog.json", CATALOG));
        assertThat(loadLikes(1).exitCode()).isZero();
        try (ExternalValkey spare = new ExternalValkey(Files.createDirectory(directory.resolve("spare")));
                RegistryClient registry = cluster.connectRegistry()) {
            cluster.runCommand(
                    "features", "copy", "--from", valkey.getUri(), "--to", spare.getUri(), "--keep-source-writable");
            assertThat(loadLikes(2).exitCode()).isZero();
            valkey.restartWithData(spare.copyData());

            assertSoftly(softly -> {
                softly.assertThat(CommitWitness.findRecordedPosition(
                                registry.getSession(), StoreUri.findTrackedStoreName(spare.getUri(), spare.getUri())))
                        .isPresent();
                softly.assertThat(cluster.tryCommand("features", "get", 1, "--scope=candidate")
                                .toString())
                        .contains("lacks acknowledged writes");
            });
        }
    }

    /** Leaves the server like a restore that is killed after its first batch. */
    private void importWithoutFinishing(Path backup, String temporaryUri) {
        cluster.runCommand("features", "restore", backup, "--feature-store", temporaryUri);
        try (FeatureStore source = FeatureStore.open(temporaryUri);
                StoreScan scan = source.openScan();
                FeatureStore target = FeatureStore.open(valkey.getUri())) {
            target.importEntities(scan.readLayouts(), scan.readEntities()).join();
        }
    }

    private Cli.Result loadLikes(int likes) {
        return cluster.tryCommand(
                "features",
                "load",
                cluster.writeFile("likes.csv", "id,likes\n1,%d\n".formatted(likes)),
                "--scope=candidate");
    }

    private void startRoot() {
        cluster.getProcesses().launchNode("r0");
        cluster.getProcesses().waitUntilReady("r0");
    }

    private JsonNode scoreCandidate() {
        return cluster.scoreJson("{\"user_id\":1,\"candidate_ids\":[1],\"deadline_ms\":10000}");
    }

    private void awaitScore(int expected) {
        await().atMost(TestCluster.TIMEOUT)
                .untilAsserted(() -> assertThat(
                                scoreCandidate().at("/results/0/scores/0").asInt())
                        .isEqualTo(expected));
    }
}
