package io.trimfan.transport;

import static io.trimfan.transport.Message.ANY_VERSION;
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
import java.util.HexFormat;
import java.util.List;
import java.util.Properties;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the codec with the frames of release 0.1, which its roots and leaves exchange with newer ones during an upgrade. */
class ProtocolVersion1Test {
    private static final Signature SIGNATURE =
            Signature.of(List.of(Feature.of("likes", Scope.CANDIDATE, ValueType.INT32)));
    private static final LeafIdentity LEAF = new LeafIdentity("cluster", "p0", "p0-0");
    private static final long REQUEST_ID = 7;

    @ParameterizedTest(name = "{0}")
    @MethodSource("listMessages")
    void frameOfVersion1Decodes(String name, Message expected) throws IOException {
        Message decoded = MessageCodec.decode(readGoldenFrame(name));

        if (expected instanceof Message.ScoreReply) {
            assertThat(decoded).usingRecursiveComparison().isEqualTo(expected);
        } else {
            assertThat(decoded).isEqualTo(expected);
        }
    }

    /** Release 0.1 ignores fixed fields after those that it knows, and refuses unknown JSON keys. */
    @ParameterizedTest(name = "{0}")
    @MethodSource("listMessages")
    void encodedFrameOnlyAppendsFixedFields(String name, Message message) throws IOException {
        Frame expected = readGoldenFrame(name);
        Frame frame = MessageCodec.encode(message instanceof Message.DesiredState state ? state.toMessage(1) : message);

        assertThat(frame.getType()).isEqualTo(expected.getType());
        assertThat(frame.header().readableBytes()).isLessThanOrEqualTo(64);
        assertThat(ByteBufUtil.hexDump(frame.sliceFields())).startsWith(ByteBufUtil.hexDump(expected.sliceFields()));
        assertThat(ByteBufUtil.getBytes(frame.body().buffer()))
                .isEqualTo(ByteBufUtil.getBytes(expected.body().buffer()));
        frame.release();
    }

    @ParameterizedTest
    @ValueSource(strings = {"cache-query", "reuse-request"})
    void rowReuseOfVersion1IsNotReadAsPayload(String name) throws IOException {
        assertThat(MessageCodec.decode(readGoldenFrame(name))).isEqualTo(new Message.ObsoleteRequest(REQUEST_ID));
    }

    /** Later roots require a cache report: 13 bytes of fields, and a count of 0 in the body. */
    @Test
    void obsoleteAnswerIsNoMissingRowsWithAnEmptyCacheReport() throws IOException {
        Frame expected = readGoldenFrame("no-missing-rows");
        Frame frame = MessageCodec.encode(new Message.ObsoleteAnswer(REQUEST_ID));

        assertThat(frame.getType()).isEqualTo(expected.getType());
        assertThat(ByteBufUtil.hexDump(frame.sliceFields()))
                .isEqualTo(ByteBufUtil.hexDump(expected.sliceFields()) + "00".repeat(13));
        assertThat(ByteBufUtil.getBytes(frame.body().buffer())).containsExactly(0, 0);
        frame.release();
    }

    static List<Arguments> listMessages() {
        Deployment deployment = new Deployment(
                "click", new Revision(1, 2), "v1", new Canary("v2", 50, List.of("p0-0")), List.of(), List.of());
        Topology topology = Topology.EMPTY.addPartitions(List.of("p0")).assignModel("click", List.of("p0"));
        Payload payload = Payload.of(Unpooled.wrappedBuffer(new byte[] {1, 0, 0, 0, 2, 0, 0, 0}));
        return List.of(
                arguments("hello", new Message.Hello(1, 1, LEAF, "token")),
                arguments("welcome", new Message.Welcome(1, LEAF)),
                arguments("refusal", new Message.Refusal("reason")),
                arguments("desired-state", new Message.DesiredState(topology, deployment)),
                arguments("announcement", new Message.Announcement(ANY_VERSION, "click", "v1", SIGNATURE)),
                arguments("withdrawal", new Message.Withdrawal()),
                arguments("union-definition", new Message.UnionDefinition(SIGNATURE)),
                arguments(
                        "plain-request",
                        new Message.ScoreRequest(
                                REQUEST_ID, SIGNATURE.getId(), ANY_VERSION, false, 1000, 120_000, 2, 8, payload)),
                arguments(
                        "reply",
                        new Message.ScoreReply(REQUEST_ID, "click", "v1", SIGNATURE.getId(), new float[] {1, 2})),
                arguments("signature-mismatch", new Message.SignatureMismatch(REQUEST_ID, SIGNATURE)),
                arguments("rejection", new Message.Rejection(REQUEST_ID, Message.RejectionReason.EXPIRED)),
                arguments("ping", new Message.Ping(1000)));
    }

    private static Frame readGoldenFrame(String name) throws IOException {
        Properties frames = new Properties();
        try (InputStream input = ProtocolVersion1Test.class.getResourceAsStream("protocol-1.properties")) {
            frames.load(input);
        }
        return Frame.read(
                Unpooled.wrappedBuffer(HexFormat.of().parseHex(frames.getProperty(name))), Frame.MAX_BODY_LENGTH);
    }
}
