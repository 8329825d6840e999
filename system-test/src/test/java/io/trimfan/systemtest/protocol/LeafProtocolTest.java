package io.trimfan.systemtest.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.launcher.JavaCommand;
import io.trimfan.launcher.Node;
import io.trimfan.launcher.NodeRole;
import io.trimfan.launcher.Processes;
import io.trimfan.systemtest.TestCluster;
import io.trimfan.transport.Message;
import io.trimfan.transport.Message.Announcement;
import io.trimfan.transport.Message.ScoreReply;
import io.trimfan.transport.Message.ScoreRequest;
import io.trimfan.transport.Message.SignatureMismatch;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A real root and a real leaf, with a proxy between them that makes the root's knowledge stale or its frames corrupt. */
class LeafProtocolTest {
    private static final String REQUEST = """
            {"user_id":"1","candidate_ids":["1","2"],"deadline_ms":30000,"partitions":["p0"],
             "features":{"a":[1,2],"b":[10,20],"c":[100,200]}}""";
    private static final String LEAF = "p0-0";

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static FrameProxy proxy;

    private static Process leaf;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start(2, spec -> spec.replicaCount(1));
        Node node = cluster.getProcesses().getNode(LEAF);
        proxy = new FrameProxy(node.address().getPort());
        cluster.getProcesses().stopNode(LEAF);
        List<String> arguments = List.of(
                "--id=" + LEAF,
                "--partition=p0",
                "--warm-up=off",
                "--threads=1",
                "--port=" + node.address().getPort(),
                "--admin-port=" + node.adminAddress().getPort(),
                "--advertise=127.0.0.1:" + proxy.getPort(),
                "--registry=" + cluster.getProcesses().getClusterFile().registry());
        leaf = Processes.startAttached(
                new ProcessBuilder(JavaCommand.createNodeCommand(NodeRole.LEAF, List.of(), arguments))
                        .redirectErrorStream(true)
                        .redirectOutput(cluster.getProcesses().getLogFile(LEAF).toFile()));

        Catalog catalog = Catalog.of(Stream.of("a", "b", "c")
                .map(name -> Feature.of(name, Scope.PAIR, ValueType.FLOAT32))
                .toList());
        cluster.runCommand("catalog", "apply", cluster.writeFile("catalog.json", new String(catalog.toJson(), UTF_8)));
        // A version is named after the features that it sums.
        for (String version : List.of("a", "b", "ab")) {
            String terms = version.chars()
                    .mapToObj(name -> "{\"feature\":\"%c\",\"weight\":1}".formatted(name))
                    .collect(Collectors.joining(","));
            cluster.runCommand(
                    "model",
                    "publish",
                    "sum",
                    "--version",
                    version,
                    cluster.writeFile("model.json", "{\"format\":\"linear\",\"bias\":0,\"terms\":[" + terms + "]}"));
        }
    }

    @AfterAll
    static void stopLeaf() {
        leaf.destroyForcibly();
    }

    @BeforeEach
    void restoreConnection() throws IOException {

        proxy.filter = UnaryOperator.identity();
        proxy.reconnectTo(cluster.getProcesses().getNode(LEAF).address().getPort());
        deployVersion("a");
        waitUntilServing();
    }

    @Test
    void staleSignatureIsRejectedAndResent() {
        assertResult(scoreWithStaleSignature("ab", 1), "ab", 11f, 22f);
    }

    @Test
    void staleSignatureOfEqualSizeIsRejectedAndResent() {
        assertResult(scoreWithStaleSignature("b", 1), "b", 10f, 20f);
    }

    @Test
    void secondRejectionIsAnsweredWithEveryFeature() {
        Signature staleSignature = Signature.of(List.of(Feature.of("c", Scope.PAIR, ValueType.FLOAT32)));
        // The first rejection names a version that the leaf has replaced again by the time of the resend.
        AtomicBoolean replaced = new AtomicBoolean();
        proxy.filter = message -> message instanceof SignatureMismatch mismatch && !replaced.getAndSet(true)
                ? new SignatureMismatch(mismatch.requestId(), staleSignature)
                : message;
        assertResult(scoreWithStaleSignature("ab", 2), "ab", 11f, 22f);
    }

    @Test
    void endlessRejectionsListThePartition() {
        Signature signature = Signature.of(List.of(Feature.of("a", Scope.PAIR, ValueType.FLOAT32)));
        proxy.filter = message ->
                message instanceof ScoreReply reply ? new SignatureMismatch(reply.requestId(), signature) : message;
        assertMissing(cluster.scoreJson(REQUEST), "SIGNATURE_MISMATCH");
    }

    @Test
    void corruptRequestIsNotScored() {
        proxy.corruptedType.set(ScoreRequest.class);
        assertProtocolError(LEAF, "trimfan_leaf_protocol_errors_total");
    }

    @Test
    void corruptReplyIsNotReturned() {
        proxy.corruptedType.set(ScoreReply.class);
        assertProtocolError("r0", "trimfan_root_protocol_errors_total");
    }

    @Test
    void replyWithTooFewScoresIsNotReturned() {
        proxy.filter = message -> message instanceof ScoreReply reply
                ? new ScoreReply(reply.requestId(), reply.model(), reply.version(), reply.signatureId(), new float[1])
                : message;
        assertProtocolError("r0", "trimfan_root_protocol_errors_total");
    }

    @Test
    void portReusedByAnotherPartitionDoesNotAnswer() throws IOException {
        double errorCount = cluster.readMetric("r0", "trimfan_root_protocol_errors_total");
        proxy.reconnectTo(cluster.getProcesses().getNode("p1-0").address().getPort());
        await().atMost(TestCluster.TIMEOUT)
                .until(() -> cluster.readMetric("r0", "trimfan_root_protocol_errors_total") > errorCount);

        assertMissing(cluster.scoreJson(REQUEST), "UNAVAILABLE");
        assertThat(cluster.readMetric("p1-0", "trimfan_leaf_scored_requests_total"))
                .isZero();
    }

    private static JsonNode scoreWithStaleSignature(String version, int expectedResendCount) {
        UnaryOperator<Message> otherFilter = proxy.filter;

        proxy.filter = message -> message instanceof Announcement ? null : otherFilter.apply(message);
        double rejectionCount = countRejections();
        double resendCount = cluster.readMetric("r0", "trimfan_root_resends_total");
        deployVersion(version);

        // The old version answers until its drain period ends.
        JsonNode response = await().atMost(TestCluster.TIMEOUT)
                .until(
                        () -> cluster.scoreJson(REQUEST),
                        json -> !json.at("/results/0/version").asText().equals("a"));
        assertThat(countRejections() - rejectionCount).isEqualTo(expectedResendCount);
        assertThat(cluster.readMetric("r0", "trimfan_root_resends_total") - resendCount)
                .isEqualTo(expectedResendCount);
        return response;
    }

    private static void assertProtocolError(String nodeId, String metric) {
        double errorCount = cluster.readMetric(nodeId, metric);
        assertMissing(cluster.scoreJson(REQUEST), "UNAVAILABLE");
        await().atMost(TestCluster.TIMEOUT).until(() -> cluster.readMetric(nodeId, metric) == errorCount + 1);
        proxy.filter = UnaryOperator.identity();
        waitUntilServing();
    }

    private static double countRejections() {
        return cluster.readMetric(LEAF, "trimfan_leaf_rejections_total", "reason=\"SIGNATURE_MISMATCH\"");
    }

    private static void deployVersion(String version) {
        cluster.runCommand("model", "deploy", "sum", "--version", version, "--partitions=p0,p1");
    }

    private static void waitUntilServing() {
        await().atMost(TestCluster.TIMEOUT).untilAsserted(() -> assertResult(cluster.scoreJson(REQUEST), "a", 1f, 2f));
    }

    private static void assertResult(JsonNode response, String expectedVersion, Float... expectedScores) {
        assertThat(response.at("/results/0/version").asText())
                .as("version in %s", response)
                .isEqualTo(expectedVersion);
        assertThat(response.at("/results/0/scores"))
                .extracting(JsonNode::floatValue)
                .containsExactly(expectedScores);
    }

    private static void assertMissing(JsonNode response, String expectedReason) {
        assertThat(response.get("results")).isEmpty();
        assertThat(response.get("missing_partitions"))
                .hasToString("[{\"partition\":\"p0\",\"reason\":\"%s\"}]", expectedReason);
    }
}
