package io.trimfan.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.Revision;
import io.trimfan.core.deployment.Topology;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the codec with the frames of the previous release, which its roots and leaves exchange with newer ones during an upgrade. */
class ProtocolVersion7Test {
    private static final Signature SIGNATURE =
            Signature.of(List.of(Feature.of("likes", Scope.CANDIDATE, ValueType.INT32)));
    private static final LeafIdentity LEAF = new LeafIdentity("cluster", "p0", "p0-0");
    private static final long REQUEST_ID = 7;

    @ParameterizedTest(name = "{0}")
    @MethodSource("listMessages")
    void frameOfVersion7Decodes(String name, Message expected) throws IOException {
        Message decoded = MessageCodec.decode(readGoldenFrame(name));

        if (expected instanceof Message.ScoreReply) {
            assertThat(decoded).usingRecursiveComparison().isEqualTo(expected);
        } else {
            assertThat(decoded).isEqualTo(expected);
        }
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listMessages")
    void encodedFrameEqualsThatOfVersion7(String name, Message message) throws IOException {
        assertEncodedAs(name, message);
    }

    @ParameterizedTest
    @ValueSource(strings = {"cache-query", "reuse-request"})
    void rowReuseOfVersion7IsNotReadAsPayload(String name) throws IOException {
        assertThat(MessageCodec.decode(readGoldenFrame(name))).isEqualTo(new Message.ObsoleteRequest(REQUEST_ID));
    }

    @Test
    void obsoleteAnswerIsNoMissingRowsWithAnEmptyCacheReport() throws IOException {
        assertEncodedAs("no-missing-rows", new Message.ObsoleteAnswer(REQUEST_ID));
    }

    static List<Arguments> listMessages() {
        Canary canary = new Canary("v2", 50, List.of(), Canary.Mode.USERS, Instant.EPOCH);
        Deployment deployment = new Deployment("click", new Revision(1, 2), "v1", canary, List.of(), List.of());
        Topology topology = Topology.EMPTY.addPartitions(List.of("p0")).assignModel("click", List.of("p0"));
        Payload payload = Payload.of(Unpooled.wrappedBuffer(new byte[] {1, 0, 0, 0, 2, 0, 0, 0}));
        Message.Announcement announcement = new Message.Announcement(3, "click", "v1", SIGNATURE);
        return List.of(
                arguments("hello", new Message.Hello(1, 7, LEAF, "token")),
                arguments("welcome", new Message.Welcome(7, LEAF)),
                arguments("refusal", new Message.Refusal("reason")),
                arguments("desired-state", new Message.DesiredState(topology, deployment, Map.of("v1", "digest"))),
                arguments("announcement", announcement),
                arguments("standby", new Message.Standby(announcement)),
                arguments("withdrawal", new Message.Withdrawal()),
                arguments("acknowledgement", new Message.Acknowledgement("r0", 2)),
                arguments("pause-notice", new Message.PauseNotice(true)),
                arguments("progress", new Message.Progress()),
                arguments("catalog-request", new Message.CatalogRequest("known")),
                arguments("catalog-reply", new Message.CatalogReply("known", null)),
                arguments("union-definition", new Message.UnionDefinition(SIGNATURE)),
                arguments(
                        "plain-request",
                        new Message.ScoreRequest(
                                REQUEST_ID, SIGNATURE.getId(), 3, false, 1000, 120_000, 2, 8, payload)),
                arguments(
                        "reply",
                        new Message.ScoreReply(
                                REQUEST_ID, "click", "v1", SIGNATURE.getId(), new float[] {1, 2}, List.of(), 4, 5, 0)),
                arguments("signature-mismatch", new Message.SignatureMismatch(REQUEST_ID, SIGNATURE)),
                arguments("rejection", new Message.Rejection(REQUEST_ID, Message.RejectionReason.EXPIRED)),
                arguments("ping", new Message.Ping(1000)));
    }

    private static void assertEncodedAs(String name, Message message) throws IOException {
        Frame expected = readGoldenFrame(name);
        Frame frame = MessageCodec.encode(message);

        assertThat(frame.getType()).isEqualTo(expected.getType());
        assertThat(ByteBufUtil.hexDump(frame.sliceFields())).isEqualTo(ByteBufUtil.hexDump(expected.sliceFields()));
        assertThat(ByteBufUtil.getBytes(frame.body().buffer()))
                .isEqualTo(ByteBufUtil.getBytes(expected.body().buffer()));
        frame.release();
    }

    private static Frame readGoldenFrame(String name) throws IOException {
        Properties frames = new Properties();
        try (InputStream input = ProtocolVersion7Test.class.getResourceAsStream("protocol-7.properties")) {
            frames.load(input);
        }
        return Frame.read(
                Unpooled.wrappedBuffer(HexFormat.of().parseHex(frames.getProperty(name))), Frame.MAX_BODY_LENGTH);
    }
}
