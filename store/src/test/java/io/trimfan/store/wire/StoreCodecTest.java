package io.trimfan.store.wire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.ChangeResult;
import io.trimfan.core.change.EncodedTransitions;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.change.RowTransition;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.store.member.NodeStatus.RaftRole;
import io.trimfan.store.member.StoreMember;
import io.trimfan.transport.Frame;
import io.trimfan.transport.ProtocolException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

final class StoreCodecTest {
    private static final ChangeResult PARTIAL_RESULT = new ChangeResult(
            ChangeOutcome.APPLIED_IN_PART, Map.of(-1L, ChangeOutcome.STALE_EVENT, 2L, ChangeOutcome.NOTHING_TO_UPDATE));

    @Property(seed = "1", tries = 50)
    void decodesWhatItEncodes(@ForAll long number, @ForAll byte[] bytes, @ForAll boolean flag) {
        for (StoreMessage message : createMessages(number, bytes, flag)) {
            assertThat(StoreCodec.decode(encodeFrame(number, message)))
                    .usingRecursiveComparison()
                    .isEqualTo(new StoreMessage.Envelope(number, message));
            assertThat(StoreCodec.decode(encodeFrame(number, message)).message())
                    .hasSameClassAs(message);
        }
    }

    @Property(seed = "1", tries = 500)
    void aDamagedBodyFailsOnlyAsAProtocolError(@ForAll int offset, @ForAll byte value) {
        for (StoreMessage message : createMessages(1, new byte[3], true)) {
            Frame frame = encodeFrame(1, message);
            ByteBuf body = frame.body().buffer();
            if (body.isReadable()) {
                body.setByte(body.readerIndex() + Math.floorMod(offset, body.readableBytes()), value);
            }
            try {
                assertThat(StoreCodec.decode(frame).message()).hasSameClassAs(message);
            } catch (ProtocolException e) {
                assertThat(e).hasMessageContaining("message of type");
            }
        }
    }

    @Test
    void clientOfVersion3GetsOneBytePerOutcome() {
        Frame frame = encodeFrame(1, new Reply.Committed(5, List.of(PARTIAL_RESULT)), 3);

        assertThat(ByteBufUtil.hexDump(frame.body().buffer())).isEqualTo("0500000000000000" + "01000000" + "02");
    }

    @Test
    void clientOfVersion3GetsNoZoneKey() {
        StoreMessage status = createMessages(1, new byte[0], true).stream()
                .filter(Reply.Status.class::isInstance)
                .findAny()
                .orElseThrow();

        assertThat(encodeFrame(1, status, 4).body().buffer().toString(UTF_8)).contains("zone");
        assertThat(encodeFrame(1, status, 3).body().buffer().toString(UTF_8)).doesNotContain("zone", "rule_version");
    }

    @Test
    void thePropertiesCoverEveryMessage() {
        assertThat(createMessages(1, new byte[0], true).stream()
                        .map(Object::getClass)
                        .distinct())
                .hasSize(Arrays.stream(StoreMessage.class.getPermittedSubclasses())
                        .mapToInt(type -> type.isSealed() ? type.getPermittedSubclasses().length : 1)
                        .sum());
    }

    private static Frame encodeFrame(long requestId, StoreMessage message) {
        return encodeFrame(requestId, message, StoreMessage.PROTOCOL_VERSION);
    }

    private static Frame encodeFrame(long requestId, StoreMessage message, int protocolVersion) {
        ByteBuf encoded = StoreCodec.encode(requestId, message, protocolVersion);
        try {
            return Frame.read(Unpooled.copiedBuffer(encoded), Integer.MAX_VALUE);
        } finally {
            encoded.release();
        }
    }

    private static List<StoreMessage> createMessages(long number, byte[] bytes, boolean flag) {
        List<EntityKey> keys = List.of(new EntityKey(Scope.USER, number), new EntityKey(Scope.CANDIDATE, ~number));
        return List.of(
                new Request.Hello((int) number, "node", ""),
                new Request.ReadStatus(),
                new Request.Fetch(number, flag, keys),
                new Request.ReadChanges(number),
                new Request.ReadLayout(number),
                new Request.SampleIds(Scope.CANDIDATE, (int) number),
                new Request.Write(bytes),
                new Request.ListIds(number, Scope.CANDIDATE, flag ? null : Long.valueOf(number)),
                new Request.ReadEntities(number, keys),
                new Request.ReadMoveMark(number),
                new Reply.Mark(new MoveMark(MoveMark.Phase.MOVED, number, ~number, 1, 2, List.of(number, 3L))),
                new Request.Scan(false),
                new Request.Scan(true),
                new StoreMessage.Probe(),
                new Reply.Failure(Code.TOO_LARGE, "größe"),
                new Reply.Status(
                        new NodeStatus(
                                flag ? new UUID(number, 1) : null,
                                1,
                                0,
                                2,
                                RaftRole.LEADER,
                                flag,
                                !flag,
                                true,
                                null,
                                3,
                                number,
                                4L,
                                "",
                                List.of(StoreMember.parse(1, 0, "[::1]:7400", flag)),
                                flag ? "west" : null,
                                5),
                        flag ? Long.valueOf(number) : null),
                new Reply.Rows(
                        number, ~number, new byte[][] {bytes, null}, flag ? new long[] {number, 1} : new long[0]),
                new Reply.Changes(
                        number,
                        ~number,
                        flag,
                        !flag,
                        EncodedTransitions.of(List.of(
                                new RowTransition(keys.getFirst(), number, 1, Set.of("counts")),
                                new RowTransition(keys.getLast(), 2, number, Set.of("counts")),
                                RowTransition.ofUnspecified(keys.getFirst()),
                                new RowTransition(keys.getLast(), number, 3, Set.of("counts", "image"))))),
                new Reply.Layout(flag ? bytes : null),
                new Reply.Sample(keys),
                new Reply.Committed(
                        number,
                        Stream.of(ChangeOutcome.values()).map(ChangeResult::of).toList()),
                new Reply.Committed(number, List.of(PARTIAL_RESULT, PARTIAL_RESULT)),
                new Reply.ScanPage(
                        List.of(bytes),
                        List.of(EntityChange.ofImport(Scope.USER, number, new StoredEntity(bytes, new byte[] {1})))));
    }
}
