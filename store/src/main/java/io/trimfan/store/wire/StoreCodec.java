package io.trimfan.store.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import io.netty.buffer.ByteBuf;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.ChangeResult;
import io.trimfan.core.change.EncodedTransitions;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.member.NodeStatus;
import io.trimfan.store.wire.StoreMessage.Envelope;
import io.trimfan.transport.Frame;
import io.trimfan.transport.Payload;
import io.trimfan.transport.ProtocolException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Encodes each message as one {@link Frame}. The header holds the int64 request ID, and the body the record's components in
 * order. A list or byte string follows its int32 size, which is -1 for null. Everything is little-endian.
 */
public final class StoreCodec {
    // No root-leaf message has one of these types, so a connection to the wrong kind of node fails at once.
    private static final int HELLO = 64;
    private static final int READ_STATUS = 65;
    private static final int FETCH = 66;
    private static final int READ_CHANGES = 67;
    private static final int READ_LAYOUT = 68;
    private static final int SAMPLE_IDS = 69;
    private static final int WRITE = 70;
    private static final int SCAN = 71;
    private static final int LIST_IDS = 72;
    private static final int READ_ENTITIES = 73;
    private static final int READ_MOVE_MARK = 74;
    private static final int PROBE = 80;
    private static final int SCAN_BY_IMPORTER = 81;
    private static final int FAILURE = 96;
    private static final int STATUS = 97;
    private static final int ROWS = 98;
    private static final int LAYOUT = 100;
    private static final int SAMPLE = 101;
    private static final int COMMITTED = 102;
    private static final int SCAN_PAGE = 103;
    private static final int CHANGES = 104;
    private static final int ROWS_WITH_TTLS = 105;
    private static final int STATUS_WITH_TIME = 106;
    private static final int MARK = 107;

    private static final int MIN_BODY_CAPACITY = 2048;
    private static final List<Scope> SCOPES = List.of(Scope.USER, Scope.CANDIDATE);

    private StoreCodec() {}

    /** Returns the bytes of the frame, which the caller must release. */
    public static ByteBuf encode(long requestId, StoreMessage message) {
        return encode(requestId, message, StoreMessage.PROTOCOL_VERSION);
    }

    /** Like {@link #encode(long, StoreMessage)}, but leaves out what a peer of {@code protocolVersion} cannot read. */
    public static ByteBuf encode(long requestId, StoreMessage message, int protocolVersion) {
        ByteBuf body = Payload.allocateBuffer(Payload.checkSize(estimateSize(message)));
        int type = writeBody(body, message, protocolVersion == StoreMessage.PREVIOUS_PROTOCOL_VERSION);
        return Frame.of(type, Frame.allocateHeader().writeLongLE(requestId), Payload.of(body))
                .joinBuffers();
    }

    private static long estimateSize(StoreMessage message) {
        long size = MIN_BODY_CAPACITY;
        if (message instanceof Reply.Rows reply) {
            for (byte[] row : reply.rows()) {
                size += Integer.BYTES + (row == null ? 0 : row.length);
            }
            size += (long) Long.BYTES * reply.ttlMillis().length;
        } else if (message instanceof Reply.Changes changes) {
            size += changes.transitions().bytes().length;
        }
        return size;
    }

    /** Returns the message's type. */
    private static int writeBody(ByteBuf body, StoreMessage message, boolean isForPreviousRelease) {
        return switch (message) {
            case Request.Hello hello -> {
                writeString(body.writeIntLE(hello.version()), hello.nodeToken());
                writeString(body, hello.writeToken());
                yield HELLO;
            }
            case Request.ReadStatus _ -> READ_STATUS;
            case Request.Fetch fetch -> {
                body.writeLongLE(fetch.minIndex()).writeBoolean(fetch.linearizable());
                writeList(body, fetch.keys(), StoreCodec::writeKey);
                yield FETCH;
            }
            case Request.ReadChanges request -> {
                body.writeLongLE(request.afterIndex());
                yield READ_CHANGES;
            }
            case Request.ReadLayout request -> {
                body.writeLongLE(request.layoutId());
                yield READ_LAYOUT;
            }
            case Request.SampleIds request -> {
                body.writeByte(SCOPES.indexOf(request.scope())).writeIntLE(request.maxIdCount());
                yield SAMPLE_IDS;
            }
            case Request.ListIds(long minIndex, Scope scope, Long lastId) -> {
                body.writeLongLE(minIndex).writeByte(SCOPES.indexOf(scope));
                if (lastId != null) {
                    body.writeLongLE(lastId);
                }
                yield LIST_IDS;
            }
            case Request.ReadEntities request -> {
                writeList(body.writeLongLE(request.minIndex()), request.keys(), StoreCodec::writeKey);
                yield READ_ENTITIES;
            }
            case Request.ReadMoveMark request -> {
                body.writeLongLE(request.minIndex());
                yield READ_MOVE_MARK;
            }
            case Reply.Mark reply -> {
                writeBytes(body, reply.mark().encode());
                yield MARK;
            }
            case Request.Write write -> {
                writeBytes(body, write.batch());
                yield WRITE;
            }
            case Request.Scan scan -> scan.isImporter() ? SCAN_BY_IMPORTER : SCAN;
            case StoreMessage.Probe _ -> PROBE;
            case Reply.Failure failure -> {
                writeString(body, failure.code().name());
                writeString(body, failure.message());
                yield FAILURE;
            }
            case Reply.Status reply -> {
                writeBytes(
                        body, Json.toBytes(isForPreviousRelease ? reply.status().toLegacyStatus() : reply.status()));
                if (reply.timeMillis() == null) {
                    yield STATUS;
                }
                body.writeLongLE(reply.timeMillis());
                yield STATUS_WITH_TIME;
            }
            case Reply.Rows reply -> {
                body.writeLongLE(reply.index()).writeLongLE(reply.ageNanos()).writeIntLE(reply.rows().length);
                for (byte[] row : reply.rows()) {
                    writeBytes(body, row);
                }
                if (reply.ttlMillis().length == 0) {
                    yield ROWS;
                }
                Arrays.stream(reply.ttlMillis()).forEach(body::writeLongLE);
                yield ROWS_WITH_TTLS;
            }
            case Reply.Changes changes -> {
                body.writeLongLE(changes.index()).writeLongLE(changes.ageNanos());
                body.writeBoolean(changes.truncated()).writeBoolean(changes.complete());

                writeBytes(body, changes.transitions().bytes());
                yield CHANGES;
            }
            case Reply.Layout layout -> {
                writeBytes(body, layout.json());
                yield LAYOUT;
            }
            case Reply.Sample sample -> {
                writeList(body, sample.keys(), StoreCodec::writeKey);
                yield SAMPLE;
            }
            case Reply.Committed commit
            when isForPreviousRelease && commit.outcomes().contains(ChangeOutcome.MOVED) ->
                writeBody(body, new Reply.Failure(Code.FAILED_PRECONDITION, MoveMark.MOVED_MESSAGE), true);
            case Reply.Committed commit -> {
                List<ChangeResult> results =
                        isForPreviousRelease ? Lists.transform(commit.outcomes(), ChangeResult::of) : commit.results();
                writeBytes(body.writeLongLE(commit.index()), ChangeResult.encodeAll(results));
                yield COMMITTED;
            }
            case Reply.ScanPage page -> {
                writeList(body, page.layouts(), StoreCodec::writeBytes);
                writeList(body, page.entities(), StoreCodec::writeImport);
                yield SCAN_PAGE;
            }
        };
    }

    /** Returns a message that shares no memory with {@code frame}, or throws {@link ProtocolException}. */
    public static Envelope decode(Frame frame) {
        ByteBuf body = frame.body().buffer();
        try {
            Envelope envelope = new Envelope(frame.sliceFields().readLongLE(), readBody(frame.getType(), body));
            if (body.isReadable()) {
                throw new ProtocolException(
                        "message of type %d has %d trailing bytes", frame.getType(), body.readableBytes());
            }
            return envelope;
        } catch (IndexOutOfBoundsException | IllegalArgumentException | TrimfanException _) {
            throw new ProtocolException(
                    "message of type %d is malformed at offset %d", frame.getType(), body.readerIndex());
        }
    }

    private static StoreMessage readBody(int type, ByteBuf body) {
        return switch (type) {
            case HELLO -> new Request.Hello(body.readIntLE(), readString(body), readString(body));
            case READ_STATUS -> new Request.ReadStatus();
            case FETCH -> new Request.Fetch(body.readLongLE(), body.readBoolean(), readList(body, StoreCodec::readKey));
            case READ_CHANGES -> new Request.ReadChanges(body.readLongLE());
            case READ_LAYOUT -> new Request.ReadLayout(body.readLongLE());
            case SAMPLE_IDS -> new Request.SampleIds(SCOPES.get(body.readByte()), body.readIntLE());
            case LIST_IDS ->
                new Request.ListIds(
                        body.readLongLE(),
                        SCOPES.get(body.readByte()),
                        body.isReadable() ? Long.valueOf(body.readLongLE()) : null);
            case READ_ENTITIES -> new Request.ReadEntities(body.readLongLE(), readList(body, StoreCodec::readKey));
            case READ_MOVE_MARK -> new Request.ReadMoveMark(body.readLongLE());
            case MARK -> new Reply.Mark(MoveMark.decode(readBytes(body)));
            case WRITE -> new Request.Write(readBytes(body));
            case SCAN, SCAN_BY_IMPORTER -> new Request.Scan(type == SCAN_BY_IMPORTER);
            case PROBE -> new StoreMessage.Probe();
            case FAILURE -> new Reply.Failure(Code.valueOf(readString(body)), readString(body));
            case STATUS, STATUS_WITH_TIME ->
                new Reply.Status(
                        Json.parse(readBytes(body), NodeStatus.class, "a store node's status"),
                        type == STATUS ? null : Long.valueOf(body.readLongLE()));
            case ROWS, ROWS_WITH_TTLS -> readRows(body, type == ROWS_WITH_TTLS);
            case CHANGES ->
                new Reply.Changes(
                        body.readLongLE(),
                        body.readLongLE(),
                        body.readBoolean(),
                        body.readBoolean(),
                        new EncodedTransitions(readBytes(body)));
            case LAYOUT -> new Reply.Layout(readNullableBytes(body));
            case SAMPLE -> new Reply.Sample(readList(body, StoreCodec::readKey));
            case COMMITTED ->
                new Reply.Committed(body.readLongLE(), ChangeResult.decodeAll(ByteBuffer.wrap(readBytes(body))));
            case SCAN_PAGE ->
                new Reply.ScanPage(readList(body, StoreCodec::readBytes), readList(body, StoreCodec::readImport));
            default -> throw new ProtocolException("message type %d is not of the feature store's protocol", type);
        };
    }

    private static Reply.Rows readRows(ByteBuf body, boolean hasTtls) {
        long logIndex = body.readLongLE();
        long ageNanos = body.readLongLE();
        byte[] @Nullable [] rows = new byte[readSize(body)][];
        for (int index = 0; index < rows.length; index++) {
            rows[index] = readNullableBytes(body);
        }
        long[] ttlMillis = new long[hasTtls ? rows.length : 0];
        Arrays.setAll(ttlMillis, _ -> body.readLongLE());
        return new Reply.Rows(logIndex, ageNanos, rows, ttlMillis);
    }

    private static void writeKey(ByteBuf body, EntityKey key) {
        body.writeByte(SCOPES.indexOf(key.scope())).writeLongLE(key.id());
    }

    private static EntityKey readKey(ByteBuf body) {
        return new EntityKey(SCOPES.get(body.readByte()), body.readLongLE());
    }

    private static void writeImport(ByteBuf body, EntityChange change) {
        writeKey(body, new EntityKey(change.scope(), change.id()));
        writeBytes(body, change.content().row());
        writeBytes(body, change.content().metadata());
    }

    private static EntityChange readImport(ByteBuf body) {
        EntityKey key = readKey(body);
        return EntityChange.ofImport(key.scope(), key.id(), new StoredEntity(readBytes(body), readBytes(body)));
    }

    private static <T> void writeList(ByteBuf body, List<T> elements, BiConsumer<ByteBuf, T> writer) {
        body.writeIntLE(elements.size());
        elements.forEach(element -> writer.accept(body, element));
    }

    private static <T> List<T> readList(ByteBuf body, Function<ByteBuf, T> reader) {
        List<T> elements = new ArrayList<>();
        for (int count = readSize(body); count > 0; count--) {
            elements.add(reader.apply(body));
        }
        return elements;
    }

    private static void writeString(ByteBuf body, String text) {
        writeBytes(body, text.getBytes(UTF_8));
    }

    private static String readString(ByteBuf body) {
        return new String(readBytes(body), UTF_8);
    }

    private static void writeBytes(ByteBuf body, byte @Nullable [] bytes) {
        if (bytes == null) {
            body.writeIntLE(-1);
        } else {
            body.writeIntLE(bytes.length).writeBytes(bytes);
        }
    }

    private static byte @Nullable [] readNullableBytes(ByteBuf body) {
        if (body.getIntLE(body.readerIndex()) != -1) {
            return readBytes(body);
        }
        body.skipBytes(Integer.BYTES);
        return null;
    }

    private static byte[] readBytes(ByteBuf body) {
        byte[] bytes = new byte[readSize(body)];
        body.readBytes(bytes);
        return bytes;
    }

    /** Every element has at least one byte, so the remaining bytes bound a size. */
    private static int readSize(ByteBuf body) {
        return Objects.checkIndex(body.readIntLE(), body.readableBytes() + 1);
    }
}
