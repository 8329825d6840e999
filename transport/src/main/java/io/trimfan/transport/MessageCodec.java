package io.trimfan.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.transport.Message.Announcement;
import io.trimfan.transport.Message.CacheQuery;
import io.trimfan.transport.Message.DesiredState;
import io.trimfan.transport.Message.Hello;
import io.trimfan.transport.Message.MissingRows;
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
import java.util.BitSet;

/** Converts messages to and from frames. The request path is binary; the rare control messages are JSON. */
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
    private static final int MISSING_ROWS = 14;

    /** Enough for a reply of 1,000 scores. */
    private static final int INITIAL_BODY_CAPACITY = 5_000;

    private MessageCodec() {}

    /** Returns a frame whose two buffers the caller must release. */
    public static Frame encode(Message message) {
        ByteBuf header = Frame.allocateHeader();
        if (message instanceof ScoreRequest request) {
            header.writeLongLE(request.requestId());
            SignatureCodec.writeId(header, request.signatureId());
            header.writeBoolean(request.reusesRows())
                    .writeLongLE(request.sentNanos())
                    .writeIntLE(request.timeoutMicros())
                    .writeIntLE(request.rowCount())
                    .writeIntLE(request.requiredBytes());
            return Frame.of(SCORE_REQUEST, header, request.payload().retainView());
        }
        if (message instanceof CacheQuery query) {
            header.writeLongLE(query.requestId());
            SignatureCodec.writeId(header, query.signatureId());
            return Frame.of(CACHE_QUERY, header, query.keyHashes().retainView());
        }
        ByteBuf body = Payload.allocateBuffer(INITIAL_BODY_CAPACITY);
        int type = writeMessage(message, header, body);
        return Frame.of(type, header, Payload.of(body));
    }

    private static int writeMessage(Message message, ByteBuf fields, ByteBuf body) {
        return switch (message) {
            case Hello _ -> writeJson(HELLO, message, body);
            case Welcome _ -> writeJson(WELCOME, message, body);
            case Refusal _ -> writeJson(REFUSAL, message, body);
            case DesiredState _ -> writeJson(DESIRED_STATE, message, body);
            case Announcement announcement -> {
                writeString(body, announcement.model());
                writeString(body, announcement.version());
                SignatureCodec.writeSignature(body, announcement.signature());
                yield ANNOUNCEMENT;
            }
            case Withdrawal _ -> WITHDRAWAL;
            case UnionDefinition definition -> {
                SignatureCodec.writeSignature(body, definition.signature());
                yield UNION_DEFINITION;
            }
            case ScoreRequest _, CacheQuery _ -> throw new IllegalArgumentException("the message has its own body");
            case MissingRows missing -> {
                fields.writeLongLE(missing.requestId());
                body.writeBytes(missing.indexes().toByteArray());
                yield MISSING_ROWS;
            }
            case ScoreReply reply -> {
                fields.writeLongLE(reply.requestId());
                SignatureCodec.writeId(fields, reply.signatureId());
                writeString(body, reply.model());
                writeString(body, reply.version());
                writeScores(body, reply.scores());
                yield SCORE_REPLY;
            }
            case SignatureMismatch mismatch -> {
                fields.writeLongLE(mismatch.requestId());
                SignatureCodec.writeSignature(body, mismatch.requiredSignature());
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
                case DESIRED_STATE -> readJson(body, DesiredState.class);
                case ANNOUNCEMENT ->
                    new Announcement(readString(body), readString(body), SignatureCodec.readSignature(body));
                case WITHDRAWAL -> new Withdrawal();
                case UNION_DEFINITION -> new UnionDefinition(SignatureCodec.readSignature(body));
                case SCORE_REQUEST ->
                    new ScoreRequest(
                            fields.readLongLE(),
                            SignatureCodec.readId(fields),
                            fields.readBoolean(),
                            fields.readLongLE(),
                            fields.readIntLE(),
                            fields.readIntLE(),
                            fields.readIntLE(),
                            frame.body());
                case SCORE_REPLY ->
                    new ScoreReply(
                            fields.readLongLE(),
                            readString(body),
                            readString(body),
                            SignatureCodec.readId(fields),
                            readScores(body));
                case SIGNATURE_MISMATCH ->
                    new SignatureMismatch(fields.readLongLE(), SignatureCodec.readSignature(body));
                case REJECTION -> new Rejection(fields.readLongLE(), RejectionReason.valueOf(readString(body)));
                case CACHE_QUERY -> new CacheQuery(fields.readLongLE(), SignatureCodec.readId(fields), frame.body());
                case MISSING_ROWS -> new MissingRows(fields.readLongLE(), BitSet.valueOf(body.nioBuffer()));
                case PING -> new Ping(fields.readLongLE());
                default -> throw new ProtocolException("message type %d is unknown", frame.getType());
            };
        } catch (IndexOutOfBoundsException | IllegalArgumentException | TrimfanException e) {
            throw new ProtocolException("message of type %d is malformed: %s", frame.getType(), e.getMessage());
        }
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
