package io.trimfan.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.Revision;
import io.trimfan.core.deployment.Topology;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.transport.Message.Announcement;
import io.trimfan.transport.Message.DesiredState;
import io.trimfan.transport.Message.Hello;
import io.trimfan.transport.Message.Ping;
import io.trimfan.transport.Message.Refusal;
import io.trimfan.transport.Message.Rejection;
import io.trimfan.transport.Message.RejectionReason;
import io.trimfan.transport.Message.ScoreReply;
import io.trimfan.transport.Message.ScoreRequest;
import io.trimfan.transport.Message.SignatureMismatch;
import io.trimfan.transport.Message.UnionDefinition;
import io.trimfan.transport.Message.Welcome;
import io.trimfan.transport.Message.Withdrawal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
    private static final Signature SIGNATURE = Signature.of(List.of(Feature.of("größe", Scope.USER, ValueType.INT8)));
    private static final LeafIdentity LEAF = new LeafIdentity("cluster", "p0", "p0-0");
    private static final Topology TOPOLOGY = Topology.EMPTY.addPartitions(List.of("p0"));

    @Property(tries = 50, seed = "1")
    void messagesSurviveEncodingAndFragmentation(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (Message message : generateMessages(random)) {
            ByteBuf bytes = encodeMessage(message);
            assertThat(Frame.read(bytes.slice(0, random.nextInt(bytes.readableBytes())), Frame.MAX_BODY_LENGTH))
                    .isNull();

            Message decoded = MessageCodec.decode(Frame.read(bytes, Frame.MAX_BODY_LENGTH));
            assertThat(bytes.readableBytes()).isZero();
            if (message instanceof ScoreReply) {
                assertThat(decoded).usingRecursiveComparison().isEqualTo(message);
            } else {
                assertThat(decoded).isEqualTo(message);
            }
        }
    }

    @Test
    void everyFlippedBitIsDetected() {
        for (Message message : generateMessages(new SplittableRandom(1))) {
            ByteBuf bytes = encodeMessage(message);
            for (int bit = 0; bit < Byte.SIZE * bytes.readableBytes(); bit++) {
                ByteBuf corrupt = bytes.copy()
                        .setByte(bit / 8, bytes.getByte(bit / 8) ^ (1 << (bit % 8)))
                        .writeZero(64);
                assertThatThrownBy(() -> Frame.read(corrupt, Frame.MAX_BODY_LENGTH))
                        .isInstanceOf(ProtocolException.class);
            }
        }
    }

    @Test
    void oversizedFrameIsRefusedFromItsHeader() {
        ByteBuf header = encodeMessage(new Refusal("x".repeat(20_000))).slice(0, 64);
        assertThatThrownBy(() -> Frame.read(header, Frame.MAX_HANDSHAKE_BODY_LENGTH))
                .hasMessageContaining("above the limit of 16384");
    }

    @Property(tries = 5000, seed = "1")
    void mutatedMessageWithValidChecksumsDecodesOrIsRefused(
            @ForAll long seed, @ForAll @IntRange(min = 1, max = 4) int mutationCount) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Message> messages = generateMessages(random);
        Frame original =
                Frame.read(encodeMessage(messages.get(random.nextInt(messages.size()))), Frame.MAX_BODY_LENGTH);
        ByteBuf body = original.body().buffer().copy();
        for (int count = 0; count < mutationCount && body.isReadable(); count++) {
            body.setByte(random.nextInt(body.readableBytes()), random.nextInt());
        }
        int type = random.nextInt(4) == 0 ? random.nextInt(24) : original.getType();
        int bodyLength = random.nextBoolean() ? body.readableBytes() : random.nextInt(body.readableBytes() + 1);
        Frame mutated = Frame.of(type, original.header(), Payload.of(body.slice(0, bodyLength)));

        Throwable failure = Assertions.catchThrowable(() -> MessageCodec.decode(mutated));
        if (failure != null) {
            assertThat(failure).isInstanceOf(ProtocolException.class);
        }
    }

    @Test
    void framesInFlightShareOnePayloadButNotTheirHeaders() {
        Payload payload = Payload.create(100, segment -> segment.fill((byte) 7));
        List<ScoreRequest> requests = LongStream.range(0, 3)
                .mapToObj(requestId -> new ScoreRequest(requestId, SIGNATURE.getId(), 1, false, 0, 0, 0, 0, payload))
                .toList();
        List<ByteBuf> frames = requests.stream()
                .map(request -> MessageCodec.encode(request).joinBuffers())
                .toList();

        assertThat(frames)
                .map(frame -> MessageCodec.decode(Frame.read(frame, Frame.MAX_BODY_LENGTH)))
                .isEqualTo(requests);
        frames.forEach(ByteBuf::release);
        assertThat(payload.buffer().refCnt()).isOne();
        payload.release();
    }

    @Test
    void successiveDesiredStatesAreNotConfused() {
        Message first = new Message.DesiredState(TOPOLOGY, null);
        Message second = new Message.DesiredState(TOPOLOGY.addPartitions(List.of("p1")), null);
        List<Message> messages = List.of(first, first, second, first);

        assertThat(messages)
                .map(message -> MessageCodec.decode(Frame.read(encodeMessage(message), Frame.MAX_BODY_LENGTH)))
                .isEqualTo(messages);
    }

    @Test
    void helloDoesNotPrintItsToken() {
        assertThat(new Hello(1, 1, LEAF, "secret").toString()).contains("p0-0").doesNotContain("secret");
    }

    private static List<Message> generateMessages(SplittableRandom random) {
        byte[] content = new byte[random.nextInt(100)];
        random.nextBytes(content);
        Payload payload = Payload.of(Unpooled.wrappedBuffer(content));
        return List.of(
                new Hello(1, 2, LEAF, "token"),
                new Welcome(1, LEAF),
                new Refusal("reason"),
                new DesiredState(TOPOLOGY, null),
                new DesiredState(
                        TOPOLOGY,
                        new Deployment("click", new Revision(1, 2), "7", null, List.of(), List.of()),
                        Map.of("7", "digest")),
                new DesiredState(
                        TOPOLOGY,
                        new Deployment(
                                "click",
                                new Revision(1, 2),
                                "7",
                                new Canary("8", 50, List.of("p0-0")),
                                List.of("6"),
                                List.of())),
                new Announcement(3, "click", "7", SIGNATURE),
                new Message.Standby(new Announcement(4, "click", "6", SIGNATURE)),
                new Message.Standby(null),
                new Withdrawal(),
                new Message.Acknowledgement("r0", 4),
                new Message.PauseNotice(true),
                new Message.Progress(),
                new Message.ObsoleteRequest(random.nextLong()),
                new Message.ObsoleteAnswer(random.nextLong()),
                new Message.TableStatus(Set.of(SIGNATURE.getId()), List.of(), false),
                new Message.TableStatus(Set.of(), List.of(new TablePosition(StreamPosition.NONE, 0, 0)), true),
                new Message.TableStatus(
                        Set.of(SIGNATURE.getId()),
                        List.of(new TablePosition(new StreamPosition(Map.of(-1L, 7, random.nextLong(), 9)), 1000, 8)),
                        false),
                new Message.StreamFrame(random.nextInt(256), payload),
                new UnionDefinition(SIGNATURE),
                new ScoreRequest(
                        random.nextLong(),
                        SIGNATURE.getId(),
                        random.nextInt(),
                        random.nextBoolean(),
                        random.nextLong(),
                        random.nextInt(),
                        random.nextInt(),
                        random.nextInt(),
                        payload),
                new ScoreReply(
                        random.nextLong(),
                        "click",
                        "7",
                        SIGNATURE.getId(),
                        new float[] {random.nextFloat(), -0f},
                        random.nextBoolean() ? List.of() : List.of("click", "class.0"),
                        random.nextInt(2),
                        random.nextInt(2),
                        random.nextInt(2)),
                new SignatureMismatch(random.nextLong(), SIGNATURE),
                new Rejection(random.nextLong(), RejectionReason.EXPIRED),
                new Ping(random.nextLong()));
    }

    private static ByteBuf encodeMessage(Message message) {
        ByteBuf frame = MessageCodec.encode(message).joinBuffers();
        ByteBuf bytes = Unpooled.buffer().writeBytes(frame);
        frame.release();
        return bytes;
    }
}
