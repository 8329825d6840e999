package io.trimfan.root.api.grpc;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Message;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaders;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.common.ResponseHeadersBuilder;
import com.linecorp.armeria.common.grpc.protocol.GrpcHeaderNames;
import com.linecorp.armeria.common.grpc.protocol.StatusMessageEscaper;
import io.grpc.Status;
import io.netty.buffer.ByteBufAllocator;
import io.trimfan.api.v1.DeleteEntitiesResponse;
import io.trimfan.api.v1.SkippedRow;
import io.trimfan.api.v1.WriteFeaturesResponse;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.root.api.call.ApiCodec;
import io.trimfan.root.api.call.ApiError;
import io.trimfan.root.api.call.ApiMethod;
import io.trimfan.root.api.call.BatchResult;
import io.trimfan.root.api.call.Compression;
import io.trimfan.root.api.call.EncodedResponse;
import io.trimfan.root.api.call.EventBatch;
import io.trimfan.root.api.call.FeatureResolver;
import io.trimfan.root.api.call.ScoreArguments;
import io.trimfan.root.api.call.ScoreReply;
import io.trimfan.root.api.call.WriteBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Unary gRPC calls: one length-prefixed protobuf message each way, and the status in the trailers. */
public enum GrpcCodec implements ApiCodec {
    INSTANCE;

    public static final MediaType CONTENT_TYPE = MediaType.create("application", "grpc");
    /** A compression flag, and the message's length as a big-endian int. */
    public static final int PREFIX_BYTES = 5;

    private static final int MAX_TIMEOUT_DIGITS = 8;
    private static final ResponseHeaders RESPONSE_HEADERS = ResponseHeaders.builder(HttpStatus.OK)
            .contentType(CONTENT_TYPE)
            .add(GrpcHeaderNames.GRPC_ACCEPT_ENCODING, Compression.SUPPORTED_ENCODINGS)
            .build();
    private static final HttpHeaders OK_TRAILERS = HttpHeaders.builder()
            .addInt(GrpcHeaderNames.GRPC_STATUS, Status.Code.OK.value())
            .endOfStream(true)
            .build();

    @FunctionalInterface
    private interface MessageParser<T> {
        T parseMessage(byte[] bytes, int offset, int length) throws IOException;
    }

    @Override
    public String getProtocolName() {
        return "grpc";
    }

    @Override
    public String getPath(ApiMethod method) {
        return "/" + method.grpcMethod().getFullMethodName();
    }

    @Override
    public @Nullable Duration findTimeout(RequestHeaders headers) {
        String text = headers.get(GrpcHeaderNames.GRPC_TIMEOUT, "");
        if (text.isEmpty()) {
            return null;
        }
        int digitCount = text.length() - 1;
        Integer amount = digitCount <= MAX_TIMEOUT_DIGITS ? Ints.tryParse(text.substring(0, digitCount)) : null;
        ChronoUnit unit = switch (text.charAt(digitCount)) {
            case 'n' -> ChronoUnit.NANOS;
            case 'u' -> ChronoUnit.MICROS;
            case 'm' -> ChronoUnit.MILLIS;
            case 'S' -> ChronoUnit.SECONDS;
            case 'M' -> ChronoUnit.MINUTES;
            case 'H' -> ChronoUnit.HOURS;
            default -> null;
        };
        if (amount == null || amount < 0 || unit == null) {
            throw invalidArgument("grpc-timeout='%.30s', expected up to 8 digits and one of the units HMSmun", text);
        }
        return Duration.of(amount, unit);
    }

    @Override
    public boolean isCompressed(RequestHeaders headers, byte[] body) {
        return body.length >= PREFIX_BYTES && body[0] != 0;
    }

    @Override
    public byte[] decompressBody(RequestHeaders headers, byte[] body, IntConsumer reserver) {
        checkMessageSize(body);
        String encoding = headers.get(GrpcHeaderNames.GRPC_ENCODING, Compression.IDENTITY);
        byte[] decompressed = Compression.decompressBody(encoding, body, PREFIX_BYTES, reserver);
        writePrefix(ByteBuffer.wrap(decompressed), decompressed.length - PREFIX_BYTES);
        return decompressed;
    }

    @Override
    public ScoreArguments decodeScoreRequest(byte[] body, FeatureResolver resolver) {
        return parseMessage(body, new ScoreProtobufReader(resolver)::readRequest);
    }

    @Override
    public HttpData encodeScoreResponse(ScoreReply reply, ByteBufAllocator allocator) {
        return HttpData.wrap(ScoreProtobufWriter.writeResponse(reply, allocator));
    }

    @Override
    public EventBatch decodeWriteRequest(byte[] body, Catalog catalog, WriteBatch.Mode mode) {
        return parseMessage(
                body,
                (bytes, offset, length) -> WriteProtobufReader.readWriteRequest(bytes, offset, length, catalog, mode));
    }

    @Override
    public HttpData encodeWriteResponse(BatchResult result) {
        return frameMessage(WriteFeaturesResponse.newBuilder()
                .addAllRevisions(result.listRevisions())
                .addAllSkipped(listSkippedRows(result))
                .build());
    }

    @Override
    public EventBatch decodeDeleteRequest(byte[] body) {
        return parseMessage(body, WriteProtobufReader::readDeleteRequest);
    }

    @Override
    public HttpData encodeDeleteResponse(BatchResult result) {
        return frameMessage(DeleteEntitiesResponse.newBuilder()
                .setDeletedCount(result.countDeletedEntities())
                .addAllSkipped(listSkippedRows(result))
                .build());
    }

    private static List<SkippedRow> listSkippedRows(BatchResult result) {
        return result.listSkippedRows().stream()
                .map(row -> SkippedRow.newBuilder()
                        .setIndex(row.index())
                        .setId(row.id())
                        .setReason(row.reason())
                        .setGroup(Strings.nullToEmpty(row.group()))
                        .build())
                .toList();
    }

    @Override
    public EncodedResponse toResponse(HttpData content) {
        return new EncodedResponse(RESPONSE_HEADERS, content, OK_TRAILERS);
    }

    @Override
    public EncodedResponse encodeError(ApiError error) {
        ResponseHeadersBuilder headers = RESPONSE_HEADERS.toBuilder()
                .addInt(GrpcHeaderNames.GRPC_STATUS, error.grpcCode().value())
                .add(GrpcHeaderNames.GRPC_MESSAGE, StatusMessageEscaper.escape(error.message()));
        if (error.httpStatus().equals(HttpStatus.REQUEST_ENTITY_TOO_LARGE)) {
            // The status is that of an overload. A negative pushback tells every gRPC client not to retry.
            headers.addInt("grpc-retry-pushback-ms", -1);
        }
        return new EncodedResponse(headers.endOfStream(true).build(), HttpData.empty());
    }

    public static HttpData frameMessage(Message message) {
        byte[] bytes = message.toByteArray();
        return HttpData.wrap(writePrefix(ByteBuffer.allocate(PREFIX_BYTES + bytes.length), bytes.length)
                .put(bytes)
                .array());
    }

    static ByteBuffer writePrefix(ByteBuffer output, int messageSize) {
        return output.put((byte) 0).putInt(messageSize);
    }

    @CanIgnoreReturnValue
    private static int checkMessageSize(byte[] body) {
        int messageSize = body.length - PREFIX_BYTES;
        if (messageSize < 0 || ByteBuffer.wrap(body).getInt(1) != messageSize) {
            throw invalidArgument("the body of %d bytes is not exactly one gRPC message", body.length);
        }
        return messageSize;
    }

    private static <T> T parseMessage(byte[] body, MessageParser<T> parser) {
        try {
            return parser.parseMessage(body, PREFIX_BYTES, checkMessageSize(body));
        } catch (IOException e) {
            throw new TrimfanException(Code.INVALID_ARGUMENT, e, "the message is invalid: %s", e.getMessage());
        }
    }
}
