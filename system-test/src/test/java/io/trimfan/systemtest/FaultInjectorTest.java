package io.trimfan.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.trimfan.bench.fault.FaultInjector;
import io.trimfan.bench.monitor.CounterScraper;
import io.trimfan.bench.workload.Event;
import io.trimfan.bench.workload.Workload;
import io.trimfan.launcher.LocalCluster;
import io.trimfan.node.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A fault that has no effect would let every fault workload pass, so this checks the effects themselves. */
class FaultInjectorTest {
    private static final List<String> REGISTRY_MEMBERS = List.of("registry-1", "registry-2", "registry-3");
    private static final Workload WORKLOAD = Workload.parse("""
            {"name":"faults","seed":1,"features":[{"scope":"candidate","type":"float32","count":1}],
             "user_count":1,"candidate_count":1,"models":[{"type":"linear","read_fraction":1}],
             "partition_count":1,"replica_count":1,"root_count":2,"root_cache_megabytes":16,
             "traffic":{"candidates_per_request":{"min":1,"max":1},"candidate_zipf_exponent":0,"user_zipf_exponent":0,
                        "deadline_ms":120,"warmup_s":0,"phases":[{"duration_s":600,"requests_per_second":1}]},
             "events":[
              {"at_s":1,"action":"kill","role":"registry","count":1,"restart_after_s":0,"disk":"stale"},
              {"at_s":2,"action":"isolate","role":"root","count":1,"from":"leaf","duration_s":500},
              {"at_s":3,"action":"isolate","role":"registry","count":1,"from":"registry","duration_s":500},
              {"at_s":4,"action":"pause","role":"publisher","count":1,"duration_s":500},
              {"at_s":5,"action":"kill","role":"publisher","count":1}]}
            """.getBytes(UTF_8));

    @Test
    void faultsAffectTheirTargetsAndNoOtherNode() throws IOException {
        try (FaultInjector injector = FaultInjector.create(
                        WORKLOAD,
                        TestCluster.createSpec(1)
                                .replicaCount(1)
                                .rootCount(2)
                                .publisherCount(2)
                                .build());
                TestCluster cluster = new TestCluster(injector.getCluster())) {
            LocalCluster processes = cluster.getProcesses();
            processes.startAllNodes();
            SampleData.deployModel(cluster);
            createMarkerFiles(processes, "before-copy");
            injector.beginRun();
            createMarkerFiles(processes, "after-copy");

            String restartedMember = injectFault(injector, 0);
            await().atMost(TestCluster.TIMEOUT)
                    .until(() -> REGISTRY_MEMBERS.stream().allMatch(processes::isReady));
            Path restoredDisk = processes.getDataDirectory(restartedMember);
            assertThat(restoredDisk.resolve("before-copy")).exists();
            assertThat(restoredDisk.resolve("after-copy")).doesNotExist();

            String isolatedRoot = injectFault(injector, 1);
            assertThat(requestScores(cluster, isolatedRoot).get("missing_partitions"))
                    .hasSize(1);
            SampleData.assertScores(requestScores(cluster, isolatedRoot.equals("r0") ? "r1" : "r0"));

            String isolatedMember = injectFault(injector, 2);
            await().atMost(TestCluster.TIMEOUT)
                    .untilAsserted(() -> assertThat(REGISTRY_MEMBERS)
                            .filteredOn(id -> !processes.isReady(id))
                            .containsExactly(isolatedMember));

            assertThat(injector.getOutages())
                    .singleElement()
                    .satisfies(outage -> assertThat(outage.nodeIds()).containsExactly(isolatedRoot));
            assertThat(injector.getRecoveryErrors()).isEmpty();

            String activePublisher = waitForActivePublisher(processes, List.of("publisher-1", "publisher-2"));
            assertThat(injectFault(injector, 3)).isEqualTo(activePublisher);
            String standby = activePublisher.equals("publisher-1") ? "publisher-2" : "publisher-1";
            assertThat(waitForActivePublisher(processes, List.of(standby))).isEqualTo(injectFault(injector, 4));
        }
    }

    private static String waitForActivePublisher(LocalCluster processes, List<String> ids) {
        return await().atMost(TestCluster.TIMEOUT)
                .until(
                        () -> ids.stream()
                                .filter(id -> CounterScraper.scrapeValue(
                                                processes.getHttpClient(),
                                                processes.getHttpUri(id, "/metrics"),
                                                "trimfan_publisher_active")
                                        > 0)
                                .toList(),
                        active -> active.size() == 1)
                .getFirst();
    }

    /** Returns the target's ID. */
    private static String injectFault(FaultInjector injector, int eventIndex) {
        injector.injectFault((Event.Fault) WORKLOAD.events().get(eventIndex));
        return injector.getFaults().getLast().nodeIds().getFirst();
    }

    private static JsonNode requestScores(TestCluster cluster, String rootId) {
        return TestCluster.parseJson(cluster.sendPost(rootId, "/v1/score", Role.SCORE, SampleData.REQUEST));
    }

    private static void createMarkerFiles(LocalCluster processes, String name) throws IOException {
        for (String member : REGISTRY_MEMBERS) {
            Files.createFile(processes.getDataDirectory(member).resolve(name));
        }
    }
}
