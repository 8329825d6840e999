package io.trimfan.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.trimfan.api.v1.DeleteEntitiesRequest;
import io.trimfan.api.v1.EntityScope;
import io.trimfan.api.v1.FeatureColumn;
import io.trimfan.api.v1.FeaturesGrpc;
import io.trimfan.api.v1.SkippedRow;
import io.trimfan.api.v1.WriteFeaturesRequest;
import io.trimfan.api.v1.WriteFeaturesResponse;
import io.trimfan.launcher.StoreSpec;
import io.trimfan.node.Role;
import io.trimfan.store.valkey.ExternalValkey;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Updates, event times and expiry through a cluster's clients. A post's score is {@code likes + shares / 4}. */
@ParameterizedClass
@ValueSource(strings = {"sqlite", "valkey", "trimfan"})
class StreamingWritesTest {
    private static final String WRITE = "/v1/features/write";
    private static final String UPDATE = "/v1/features/update";
    private static final String DELETE = "/v1/entities/delete";
    private static final String UNSCORED = "null";

    private static TestCluster cluster;

    @AutoClose
    private static ExternalValkey valkey;

    @TempDir
    static Path valkeyDirectory;

    @Parameter
    String storeKind;

    private final long startMillis = System.currentTimeMillis() - 60_000;

    @BeforeParameterizedClassInvocation
    static void startCluster(String storeKind) throws IOException {
        StoreSpec store = switch (storeKind) {
            case "sqlite" -> new StoreSpec.Sqlite();
            case "valkey" -> startValkey();
            default -> new StoreSpec.Replicated(1, 0);
        };
        cluster = TestCluster.start(1, spec -> spec.replicaCount(1).featureStore(store));
        cluster.runCommand("catalog", "apply", cluster.writeFile("catalog.json", """
                {"features":[{"name":"likes","scope":"candidate","type":"int32"},
                             {"name":"shares","scope":"candidate","type":"int32","nullable":true},
                             {"name":"legacy","scope":"candidate","type":"int32"},
                             {"name":"session","scope":"user","type":"int32"}],
                 "expiry":[{"scope":"user","ttl_s":1}]}"""));
        cluster.runCommand("catalog", "retire", "legacy");
        cluster.runCommand("model", "publish", "click", "--version=1", cluster.writeFile("model.json", """
                {"format":"linear","terms":[{"feature":"likes","weight":1},{"feature":"shares","weight":0.25,"null_value":-1}]}"""));
        cluster.runCommand("model", "deploy", "click", "--version=1", "--partitions=p0");
        await().atMost(TestCluster.TIMEOUT)
                .untilAsserted(() -> assertThat(readScore(0)).isEqualTo(UNSCORED));
    }

    private static StoreSpec startValkey() throws IOException {
        valkey = new ExternalValkey(valkeyDirectory);
        return new StoreSpec.External(valkey.getUri());
    }

    @AfterParameterizedClassInvocation
    static void stopCluster() {
        if (cluster != null) {
            cluster.close();
            cluster = null;
        }
    }

    @Test
    void lateEventsChangeNothing() {
        String creation = "'rows':[{'id':1,'likes':0,'shares':2}],'event_time_ms':" + startMillis;
        sendChange(WRITE, creation);
        JsonNode response = sendChange(
                UPDATE,
                "'event_time_ms':%d,'rows':[{'id':1,'likes':9000},{'id':1,'likes':62,'event_time_ms':%d},{'id':2,'likes':1}]"
                        .formatted(startMillis + 2, startMillis + 1));
        assertThat(response.get("skipped").toString().replace('"', '\''))
                .isEqualTo("[{'index':1,'id':'1','reason':'STALE_EVENT','group':'default'},"
                        + "{'index':2,'id':'2','reason':'NOTHING_TO_UPDATE','group':'default'}]");
        assertThat(response.get("revisions")).extracting(JsonNode::isNull).containsExactly(false, true, true);
        assertThat(scoreCandidate(1).at("/candidate_revisions/0")).isEqualTo(response.at("/revisions/0"));
        sendChange(WRITE, creation);
        assertThat(readScore(1)).isEqualTo("9000.5");

        assertThat(sendChange(DELETE, "'ids':[1],'event_time_ms':" + (startMillis - 1))
                        .findValuesAsText("reason"))
                .containsExactly("STALE_EVENT");
        assertThat(sendChange(DELETE, "'ids':[1]").get("deleted_count").asInt()).isOne();
        assertThat(sendChange(WRITE, creation).findValuesAsText("reason")).containsExactly("DELETED");
        assertThat(sendChange(UPDATE, "'rows':[{'id':1,'likes':9001}]").get("skipped"))
                .hasSize(1);
        assertThat(readScore(1)).isEqualTo(UNSCORED);

        assertThat(sendChange(WRITE, "'rows':[{'id':1,'likes':3}]").get("skipped"))
                .isEmpty();
        assertThat(readScore(1)).isEqualTo("2.75");
    }

    @Test
    void concurrentUpdatesOfDifferentFeaturesAllTakeEffect() {
        sendChange(WRITE, "'rows':[{'id':10,'likes':0,'shares':0}]");
        Path shares = cluster.writeFile("shares.csv", "id,shares\n" + "10,1\n".repeat(500));
        CompletableFuture<?> load = CompletableFuture.runAsync(
                () -> cluster.runCommand("features", "load", shares, "--scope=candidate", "--update"),
                Thread.ofPlatform()::start);
        for (int likes = 1; likes <= 5; likes++) {
            sendChange(UPDATE, "'rows':[{'id':10,'likes':%d}]".formatted(likes));
        }
        load.join();
        awaitScore(10, "5.25");
    }

    @Test
    void grpcHasTheSameRules() {
        var features = FeaturesGrpc.newBlockingStub(cluster.openChannel("r0", Role.WRITE));
        WriteFeaturesRequest.Builder request = WriteFeaturesRequest.newBuilder()
                .setScope(EntityScope.ENTITY_SCOPE_CANDIDATE)
                .addIds(20)
                .addIds(21);
        assertThat(features.writeFeatures(request.clone()
                                .setEventTimeMs(startMillis)
                                .putFeatures("likes", createColumn(1))
                                .putFeatures("shares", createColumn(2))
                                .build())
                        .getSkippedList())
                .isEmpty();

        request.putFeatures("likes", createColumn(7)).addEventTimesMs(startMillis + 1);
        assertThatThrownBy(() -> features.updateFeatures(request.build()))
                .hasMessageContainingAll("INVALID_ARGUMENT", "one for each of the 2 IDs");
        WriteFeaturesResponse response =
                features.updateFeatures(request.addEventTimesMs(startMillis - 1).build());
        SkippedRow stale = SkippedRow.newBuilder()
                .setIndex(1)
                .setId(21)
                .setReason("STALE_EVENT")
                .build();
        assertThat(response.getSkippedList())
                .containsExactly(stale.toBuilder().setGroup("default").build());
        assertThat(response.getRevisions(1)).isZero();
        assertThat(List.of(readScore(20), readScore(21))).containsExactly("7.5", "1.5");

        assertThat(features.deleteEntities(DeleteEntitiesRequest.newBuilder()
                                .setScope(request.getScope())
                                .addAllIds(request.getIdsList())
                                .addAllEventTimesMs(request.getEventTimesMsList())
                                .build())
                        .getSkippedList())
                .containsExactly(stale);
        assertThat(List.of(readScore(20), readScore(21))).containsExactly(UNSCORED, "1.5");

        assertThat(features.writeFeatures(request.clearEventTimesMs().setTtlS(1).build())
                        .getSkippedList())
                .isEmpty();
        awaitScore(21, UNSCORED);
    }

    @Test
    void olderFilesChangeNothing() {
        sendChange(
                WRITE, "'rows':[{'id':30,'likes':9000,'shares':2},{'id':31,'likes':1}],'event_time_ms':" + startMillis);
        Path removed =
                cluster.writeFile("removed.csv", "id,at\n30,%d\n31,%d\n".formatted(startMillis - 5, startMillis + 5));
        assertThat(cluster.runCommand(
                                "features", "delete", "--scope=candidate", "--file", removed, "--event-time-column=at")
                        .stdout())
                .contains("Deleted 1 candidate rows", "Skipped as STALE_EVENT: 1");

        Path snapshot = cluster.writeFile("snapshot.csv", "id,likes,shares\n30,62,2\n31,62,2\n32,62,2\n");
        assertThat(cluster.runCommand(
                                "features", "load", snapshot, "--scope=candidate", "--event-time", startMillis - 1)
                        .stdout())
                .contains("Wrote 1 candidate rows", "Skipped as STALE_EVENT: 1", "Skipped as DELETED: 1");
        assertThat(List.of(readScore(30), readScore(31), readScore(32))).containsExactly("9000.5", UNSCORED, "62.5");
    }

    @Test
    void rowsExpireByTheirOwnTtlOrTheDefault() {
        cluster.runCommand(
                "features", "load", "--scope=user", "--ttl-s=0", cluster.writeFile("kept.csv", "id,session\n1,1"));
        cluster.runCommand("features", "load", "--scope=user", cluster.writeFile("expiring.csv", "id,session\n2,1"));
        assertThat(cluster.sendPost("r0", WRITE, Role.WRITE, "{\"scope\":\"user\",\"rows\":[{\"id\":3,\"session\":1}]}")
                        .statusCode())
                .isEqualTo(200);
        sendChange(WRITE, "'rows':[{'id':40,'likes':1}],'ttl_s':3600");
        sendChange(WRITE, "'rows':[{'id':41,'likes':1}],'ttl_s':1");

        awaitScore(41, UNSCORED);
        for (int userId : List.of(2, 3)) {
            await().atMost(TestCluster.TIMEOUT)
                    .untilAsserted(() -> cluster.tryCommand("features", "get", userId, "--scope=user")
                            .assertFailure("has no user"));
        }
        assertThat(readScore(40)).isEqualTo("0.75");
        cluster.runCommand("features", "get", 1, "--scope=user");
    }

    @Test
    void invalidCallChangesNothing() {
        String rows = "'rows':[{'id':50,'likes':1}]";
        String microseconds = ",'event_time_ms':" + startMillis * 1000;
        assertRefused(WRITE, rows + microseconds, "in the future");
        assertRefused(WRITE, "'rows':[{'id':50,'likes':1},{'id':51,'likes':1" + microseconds + "}]", "row 1");
        assertRefused(DELETE, "'ids':[50]" + microseconds, "in the future");
        assertRefused(WRITE, rows + ",'ttl_s':-1", "ttl_s is -1");
        assertRefused(UPDATE, rows + ",'ttl_s':-1", "ttl_s is -1");
        assertRefused(WRITE, rows + ",'create_missing':true", "only to an update");
        assertRefused(UPDATE, "'rows':[{'id':50,'likes':null}]", "not nullable");
        assertThat(sendChange(UPDATE, "'rows':[{'id':50}]").findValuesAsText("reason"))
                .containsExactly("NOTHING_TO_UPDATE");
        assertThat(sendChange(WRITE, rows + ",'event_time_ms':" + startMillis / 1000)
                        .findValuesAsText("reason"))
                .containsExactly("EVENT_TOO_OLD");
        assertThat(readScore(50)).isEqualTo(UNSCORED);
    }

    private static FeatureColumn createColumn(int value) {
        return FeatureColumn.newBuilder().addInts(value).addInts(value).build();
    }

    /** {@code fields} are JSON fields with single quotes. */
    private static HttpResponse<String> postFields(String path, String fields) {
        return cluster.sendPost("r0", path, Role.WRITE, ("{'scope':'candidate'," + fields + "}").replace('\'', '"'));
    }

    private static JsonNode sendChange(String path, String fields) {
        HttpResponse<String> response = postFields(path, fields);
        assertThat(response.statusCode()).as("status of %s", response.body()).isEqualTo(200);
        return TestCluster.parseJson(response);
    }

    private static void assertRefused(String path, String fields, String expectedMessage) {
        HttpResponse<String> response = postFields(path, fields);
        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(response.body()).contains(expectedMessage);
    }

    private static JsonNode scoreCandidate(long id) {
        return cluster.scoreJson("{\"user_id\":1,\"candidate_ids\":[%d],\"deadline_ms\":10000}".formatted(id));
    }

    private static String readScore(long id) {
        return scoreCandidate(id).at("/results/0/scores/0").toString();
    }

    private static void awaitScore(long id, String expected) {
        await().atMost(TestCluster.TIMEOUT)
                .untilAsserted(() -> assertThat(readScore(id)).isEqualTo(expected));
    }
}
