package io.trimfan.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.SignatureId;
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
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Converts messages to and from frames. The request path is binary; the rare control messages are JSON.
 */
public final class MessageCodec {
    private static final int HELLO = 1;
    private static final int WELCOME = 2;
    private static final int REFUSAL = 3;
    private static final int DESIRED_STATE = 4;
    private static final int ANNOUNCEMENT = 5;
    private static final int WITHDRAWAL = 6;
    private static final int UNION_DEFINITION = 7;
    private static final int SCORE_REQUEST = 8;
    private static final int SCORE_REPLY = 9;
    private static final int SIGNATURE_MISMATCH = 10;
    private static final int REJECTION = 11;
    private static final int PING = 12;
    private static final int CACHE_QUERY = 13;
    private static final int OBSOLETE_ANSWER = 14;
    private static final int STANDBY = 15;
    private static final int ACKNOWLEDGEMENT = 16;
    private static final int PAUSE_NOTICE = 17;
    private static final int CATALOG_REQUEST = 18;
    private static final int CATALOG_REPLY = 19;
    private static final int PROGRESS = 20;
    private static final int STREAM_FRAME = 21;
    private static final int TABLE_STATUS = 22;
    private static final int OUTPUTS_REPLY = 24;

    // The kinds of a score request's payload. The others are obsolete.
    private static final int PLAIN_PAYLOAD = 0;
    private static final int RESIDENT_PAYLOAD = 3;

    // The parts of an empty cache report, which a root of protocol version 7 requires of an ObsoleteAnswer.
    private static final int REPORT_FIELDS_LENGTH = Long.BYTES + Integer.BYTES + 1;
    private static final int REPORT_BODY_LENGTH = Short.BYTES;

    /** Enough for a reply of 1,000 scores. */
    private static final int INITIAL_BODY_CAPACITY = 5_000;

    private MessageCodec() {}

    /** Returns a frame whose two buffers the caller must release. */
    public static Frame encode(Message message) {
        return encode(message, /* compressesSignatures= */ false);
    }

    /** Only a peer of {@link Message#COMPRESSION_PROTOCOL_VERSION} or later reads compressed signatures. */
    public static Frame encode(Message message, boolean compressesSignatures) {
        ByteBuf header = Frame.allocateHeader();
        if (message instanceof ScoreRequest request) {
            header.writeLongLE(request.requestId());
            SignatureCodec.writeId(header, request.signatureId());
            header.writeByte(request.resident() ? RESIDENT_PAYLOAD : PLAIN_PAYLOAD)
                    .writeLongLE(request.sentNanos())
                    .writeIntLE(request.timeoutMicros())
                    .writeIntLE(request.rowCount())
                    .writeIntLE(request.requiredBytes())
                    .writeIntLE(request.versionId());
            return Frame.of(SCORE_REQUEST, header, request.payload().retainView());
        }
        if (message instanceof Message.StreamFrame frame) {
            return Frame.of(
                    STREAM_FRAME,
                    header.writeByte(frame.kind()),
                    frame.payload().retainView());
        }
        ByteBuf body = Payload.allocateBuffer(INITIAL_BODY_CAPACITY);
        int type = writeMessage(message, header, body, compressesSignatures);
        return Frame.of(type, header, Payload.of(body));
    }

    private static int writeMessage(Message message, ByteBuf fields, ByteBuf body, boolean compressesSignatures) {
        return switch (message) {
            case Hello _ -> writeJson(HELLO, message, body);
            case Welcome _ -> writeJson(WELCOME, message, body);
            case Refusal _ -> writeJson(REFUSAL, message, body);
            case DesiredState state -> {
                DesiredStateCodec.writeState(body, state);
                yield DESIRED_STATE;
            }
            case Announcement announcement -> {
                writeAnnouncement(announcement, fields, body, compressesSignatures);
                yield ANNOUNCEMENT;
            }
            case Message.Standby standby -> {
                if (standby.version() != null) {
                    writeAnnouncement(standby.version(), fields, body, compressesSignatures);
                }
                yield STANDBY;
            }
            case Withdrawal _ -> WITHDRAWAL;
            case Message.Progress _ -> PROGRESS;
            case Message.Acknowledgement _ -> writeJson(ACKNOWLEDGEMENT, message, body);
            case Message.PauseNotice notice -> {
                fields.writeBoolean(notice.pausing());
                yield PAUSE_NOTICE;
            }
            case Message.CatalogRequest _ -> writeJson(CATALOG_REQUEST, message, body);
            case Message.CatalogReply reply -> {
                writeCatalogReply(reply, body);
                yield CATALOG_REPLY;
            }
            case UnionDefinition definition -> {
                SignatureCodec.writeSignature(body, definition.signature(), compressesSignatures);
                yield UNION_DEFINITION;
            }
            case ScoreRequest _, Message.StreamFrame _ ->
                throw new IllegalArgumentException("the message has its own body");
            case Message.ObsoleteRequest request -> {
                fields.writeLongLE(request.requestId());
                yield CACHE_QUERY;
            }
            case Message.ObsoleteAnswer answer -> {
                fields.writeLongLE(answer.requestId()).writeZero(REPORT_FIELDS_LENGTH);
                body.writeZero(REPORT_BODY_LENGTH);
                yield OBSOLETE_ANSWER;
            }
            case Message.TableStatus status -> {
                writeTableStatus(status, fields, body);
                yield TABLE_STATUS;
            }
            case ScoreReply reply -> {
                fields.writeLongLE(reply.requestId());
                SignatureCodec.writeId(fields, reply.signatureId());
                if (reply.scoringNanos() != 0 || reply.queueNanos() != 0 || reply.requiredBytes() != 0) {
                    fields.writeIntLE(reply.scoringNanos())
                            .writeIntLE(reply.queueNanos())
                            .writeIntLE(reply.requiredBytes());
                }
                writeString(body, reply.model());
                writeString(body, reply.version());
                boolean hasOutputs = !reply.outputNames().isEmpty();
                if (hasOutputs) {
                    writeStrings(body, reply.outputNames());
                }
                writeScores(body, reply.scores());
                yield hasOutputs ? OUTPUTS_REPLY : SCORE_REPLY;
            }
            case SignatureMismatch mismatch -> {
                fields.writeLongLE(mismatch.requestId());
                SignatureCodec.writeSignature(body, mismatch.requiredSignature(), compressesSignatures);
                yield SIGNATURE_MISMATCH;
            }
            case Rejection rejection -> {
                fields.writeLongLE(rejection.requestId());
                writeString(body, rejection.reason().name());
                yield REJECTION;
            }
            case Ping ping -> {
                fields.writeLongLE(ping.sentNanos());
                yield PING;
            }
        };
    }

    /** Decodes {@code frame}. The payload of a score request is a view of the frame's body. */
    public static Message decode(Frame frame) {
        ByteBuf fields = frame.sliceFields();
        ByteBuf body = frame.body().buffer().slice();
        try {
            return switch (frame.getType()) {
                case HELLO -> readJson(body, Hello.class);
                case WELCOME -> readJson(body, Welcome.class);
                case REFUSAL -> readJson(body, Refusal.class);
                case DESIRED_STATE -> DesiredStateCodec.readState(body);
                case ANNOUNCEMENT -> readAnnouncement(fields, body);
                case STANDBY -> new Message.Standby(body.isReadable() ? readAnnouncement(fields, body) : null);
                case WITHDRAWAL -> new Withdrawal();
                case PROGRESS -> new Message.Progress();
                case ACKNOWLEDGEMENT -> readJson(body, Message.Acknowledgement.class);
                case PAUSE_NOTICE -> new Message.PauseNotice(fields.readBoolean());
                case CATALOG_REQUEST -> readJson(body, Message.CatalogRequest.class);
                case CATALOG_REPLY -> readCatalogReply(body);
                case UNION_DEFINITION -> new UnionDefinition(SignatureCodec.readSignature(body));
                case SCORE_REQUEST -> readRequest(fields, frame.body());
                case SCORE_REPLY, OUTPUTS_REPLY -> readReply(fields, body, frame.getType() == OUTPUTS_REPLY);
                case SIGNATURE_MISMATCH ->
                    new SignatureMismatch(fields.readLongLE(), SignatureCodec.readSignature(body));
                case REJECTION -> new Rejection(fields.readLongLE(), RejectionReason.valueOf(readString(body)));
                case CACHE_QUERY -> new Message.ObsoleteRequest(fields.readLongLE());
                case OBSOLETE_ANSWER -> new Message.ObsoleteAnswer(fields.readLongLE());
                case TABLE_STATUS -> readTableStatus(fields, body);
                case STREAM_FRAME -> new Message.StreamFrame(fields.readUnsignedByte(), frame.body());
                case PING -> new Ping(fields.readLongLE());
                default -> throw new ProtocolException("message type %d is unknown", frame.getType());
            };
        } catch (IndexOutOfBoundsException | IllegalArgumentException | TrimfanException e) {
            throw new ProtocolException("message of type %d is malformed: %s", frame.getType(), e.getMessage());
        }
    }

    private static Message readRequest(ByteBuf fields, Payload payload) {
        long requestId = fields.readLongLE();
        SignatureId signatureId = SignatureCodec.readId(fields);
        int payloadKind = fields.readByte();
        if (payloadKind != PLAIN_PAYLOAD && payloadKind != RESIDENT_PAYLOAD) {
            return new Message.ObsoleteRequest(requestId);
        }
        long sentNanos = fields.readLongLE();
        int timeoutMicros = fields.readIntLE();
        int rowCount = fields.readIntLE();
        int requiredBytes = fields.readIntLE();
        return new ScoreRequest(
                requestId,
                signatureId,
                fields.readIntLE(),
                payloadKind == RESIDENT_PAYLOAD,
                sentNanos,
                timeoutMicros,
                rowCount,
                requiredBytes,
                payload);
    }

    private static ScoreReply readReply(ByteBuf fields, ByteBuf body, boolean hasOutputs) {
        long requestId = fields.readLongLE();
        SignatureId signatureId = SignatureCodec.readId(fields);
        int scoringNanos = fields.isReadable() ? fields.readIntLE() : 0;
        int queueNanos = fields.isReadable() ? fields.readIntLE() : 0;
        int requiredBytes = fields.isReadable() ? fields.readIntLE() : 0;
        String model = readString(body);
        String version = readString(body);
        List<String> outputNames = hasOutputs ? readStrings(body) : List.of();
        return new ScoreReply(
                requestId,
                model,
                version,
                signatureId,
                readScores(body),
                outputNames,
                scoringNanos,
                queueNanos,
                requiredBytes);
    }

    /** The body has the positions, and then the signature IDs. */
    private static void writeTableStatus(Message.TableStatus status, ByteBuf fields, ByteBuf body) {
        fields.writeBoolean(status.paused()).writeShortLE(status.positions().size());
        for (TablePosition position : status.positions()) {
            Map<Long, Integer> lastBatchByEpochId = position.pass().lastBatchByEpochId();
            body.writeByte(lastBatchByEpochId.size());
            lastBatchByEpochId.forEach(
                    (epochId, batch) -> body.writeLongLE(epochId).writeIntLE(batch));
            body.writeIntLE(position.nextOrdinal()).writeIntLE(position.baseBatch());
        }
        status.signatureIds().forEach(id -> SignatureCodec.writeId(body, id));
    }

    private static Message readTableStatus(ByteBuf fields, ByteBuf body) {
        boolean paused = fields.readBoolean();
        List<TablePosition> positions = new ArrayList<>();
        for (int count = fields.readUnsignedShortLE(); count > 0; count--) {
            Map<Long, Integer> lastBatchByEpochId = new HashMap<>();
            for (int epochCount = body.readUnsignedByte(); epochCount > 0; epochCount--) {
                lastBatchByEpochId.put(body.readLongLE(), body.readIntLE());
            }
            positions.add(
                    new TablePosition(new StreamPosition(lastBatchByEpochId), body.readIntLE(), body.readIntLE()));
        }
        Set<SignatureId> ids = new HashSet<>();
        while (body.isReadable()) {
            ids.add(SignatureCodec.readId(body));
        }
        return new Message.TableStatus(ids, positions, paused);
    }

    private static void writeAnnouncement(
            Announcement announcement, ByteBuf fields, ByteBuf body, boolean compressesSignature) {
        fields.writeIntLE(announcement.versionId());
        writeString(body, announcement.model());
        writeString(body, announcement.version());
        SignatureCodec.writeSignature(body, announcement.signature(), compressesSignature);
    }

    private static Announcement readAnnouncement(ByteBuf fields, ByteBuf body) {
        return new Announcement(
                fields.readIntLE(), readString(body), readString(body), SignatureCodec.readSignature(body));
    }

    private static void writeCatalogReply(Message.CatalogReply reply, ByteBuf body) {
        writeString(body, reply.version());
        Catalog catalog = reply.catalog();
        if (catalog != null) {
            writeStrings(body, catalog.getRetiredNames());
            body.writeBytes(catalog.toJson());
        }
    }

    private static Message readCatalogReply(ByteBuf body) {
        String version = readString(body);
        if (!body.isReadable()) {
            return new Message.CatalogReply(version, null);
        }
        List<String> retiredNames = readStrings(body);
        return new Message.CatalogReply(
                version, Catalog.parse(ByteBufUtil.getBytes(body)).withRetiredNames(retiredNames));
    }

    private static int writeJson(int type, Message message, ByteBuf body) {
        body.writeBytes(Json.toBytes(message));
        return type;
    }

    private static Message readJson(ByteBuf body, Class<? extends Message> type) {
        return Json.parse(ByteBufUtil.getBytes(body), type, type.getSimpleName());
    }

    private static void writeString(ByteBuf body, String value) {
        body.writeShortLE(ByteBufUtil.utf8Bytes(value)).writeCharSequence(value, UTF_8);
    }

    private static String readString(ByteBuf body) {
        return body.readString(body.readUnsignedShortLE(), UTF_8);
    }

    private static void writeStrings(ByteBuf body, Collection<String> values) {
        body.writeIntLE(values.size());
        values.forEach(value -> writeString(body, value));
    }

    private static List<String> readStrings(ByteBuf body) {
        List<String> values = new ArrayList<>();
        for (int count = body.readIntLE(); count > 0; count--) {
            values.add(readString(body));
        }
        return values;
    }

    private static void writeScores(ByteBuf body, float[] scores) {
        int length = scores.length * Float.BYTES;
        body.ensureWritable(length);
        body.nioBuffer(body.writerIndex(), length)
                .order(ByteOrder.LITTLE_ENDIAN)
                .asFloatBuffer()
                .put(scores);
        body.writerIndex(body.writerIndex() + length);
    }

    private static float[] readScores(ByteBuf body) {
        float[] scores = new float[body.readableBytes() / Float.BYTES];
        body.nioBuffer().order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer().get(scores);
        return scores;
    }
}
