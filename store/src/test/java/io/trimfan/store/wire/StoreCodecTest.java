package io.trimfan.store.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.store.member.NodeStatus.RaftRole;
import io.trimfan.store.member.StoreMember;
import io.trimfan.transport.Frame;
import io.trimfan.transport.ProtocolException;
import java.util.List;
import java.util.UUID;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

final class StoreCodecTest {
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
    void thePropertiesCoverEveryMessage() {
        assertThat(createMessages(1, new byte[0], true).stream()
                        .map(Object::getClass)
                        .distinct())
                .hasSize(Request.class.getPermittedSubclasses().length + Reply.class.getPermittedSubclasses().length);
    }

    private static Frame encodeFrame(long requestId, StoreMessage message) {
        ByteBuf encoded = StoreCodec.encode(requestId, message);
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
                new Request.Scan(),
                new Reply.Failure(Code.TOO_LARGE, "größe"),
                new Reply.Status(new NodeStatus(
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
                        List.of(StoreMember.parse(1, 0, "[::1]:7400", flag)))),
                new Reply.Rows(number, ~number, new byte[][] {bytes, null}),
                new Reply.Changes(number, ~number, flag, !flag, keys),
                new Reply.Layout(flag ? bytes : null),
                new Reply.Sample(keys),
                new Reply.Committed(number, List.of(ChangeOutcome.values())),
                new Reply.ScanPage(
                        List.of(bytes),
                        List.of(EntityChange.ofImport(Scope.USER, number, new StoredEntity(bytes, new byte[] {1})))));
    }
}
