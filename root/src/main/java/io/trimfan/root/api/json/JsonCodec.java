package io.trimfan.root.api.json;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.common.ResponseHeadersBuilder;
import io.netty.buffer.ByteBufAllocator;
import io.trimfan.core.Json;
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
import java.time.Duration;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** HTTP/JSON calls. Requests may have any Content-Type, so that a plain {@code curl -d} works. */
public enum JsonCodec implements ApiCodec {
    INSTANCE;

    private record ErrorDetail(String code, String message) {}

    @Override
    public String getProtocolName() {
        return "json";
    }

    @Override
    public String getPath(ApiMethod method) {
        return method.jsonPath();
    }

    @Override
    public @Nullable Duration findTimeout(RequestHeaders headers) {
        return null;
    }

    @Override
    public boolean isCompressed(RequestHeaders headers, byte[] body) {
        // Some clients put a character set in this header. No compressed format starts as a JSON object does.
        return !getEncoding(headers).equalsIgnoreCase(Compression.IDENTITY) && (body.length == 0 || body[0] != '{');
    }

    @Override
    public byte[] decompressBody(RequestHeaders headers, byte[] body, IntConsumer reserver) {
        return Compression.decompressBody(getEncoding(headers), body, 0, reserver);
    }

    @Override
    public ScoreArguments decodeScoreRequest(byte[] body, FeatureResolver resolver) {
        return new ScoreJsonReader(resolver).readRequest(body);
    }

    @Override
    public HttpData encodeScoreResponse(ScoreReply reply, ByteBufAllocator allocator) {
        return HttpData.wrap(ScoreJsonWriter.writeResponse(reply, allocator));
    }

    @Override
    public EventBatch decodeWriteRequest(byte[] body, Catalog catalog, WriteBatch.Mode mode) {
        return new WriteJsonReader().readWriteRequest(body, catalog, mode);
    }

    /** Decodes a stream's record: the body of a write, update or deletion, with the further key {@code operation}. */
    public EventBatch decodeStreamRecord(byte[] body, Catalog catalog) {
        return new WriteJsonReader().readStreamRecord(body, catalog);
    }

    @Override
    public HttpData encodeWriteResponse(BatchResult result) {
        ObjectNode response = Json.MAPPER.createObjectNode();
        ArrayNode revisions = response.putArray("revisions");
        result.listRevisions()
                .forEach(revision -> revisions.add(revision == BatchResult.NO_REVISION ? null : revision.toString()));
        return encodeWithSkippedRows(response, result);
    }

    @Override
    public EventBatch decodeDeleteRequest(byte[] body) {
        return new WriteJsonReader().readDeleteRequest(body);
    }

    @Override
    public HttpData encodeDeleteResponse(BatchResult result) {
        return encodeWithSkippedRows(
                Json.MAPPER.createObjectNode().put("deleted_count", result.countDeletedEntities()), result);
    }

    private static HttpData encodeWithSkippedRows(ObjectNode response, BatchResult result) {
        ArrayNode skipped = response.putArray("skipped");
        for (BatchResult.SkippedRow row : result.listSkippedRows()) {
            ObjectNode entry = skipped.addObject()
                    .put("index", row.index())
                    .put("id", Long.toString(row.id()))
                    .put("reason", row.reason());
            if (row.group() != null) {
                entry.put("group", row.group());
            }
        }
        return toContent(response);
    }

    @Override
    public EncodedResponse toResponse(HttpData content) {
        return new EncodedResponse(
                ResponseHeaders.builder(HttpStatus.OK)
                        .contentType(MediaType.JSON)
                        .build(),
                content);
    }

    @Override
    public EncodedResponse encodeError(ApiError error) {
        ResponseHeadersBuilder headers =
                ResponseHeaders.builder(error.httpStatus()).contentType(MediaType.JSON);
        if (error.httpStatus().equals(HttpStatus.UNAUTHORIZED)) {
            headers.add(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        }
        return new EncodedResponse(headers.build(), formatError(error.code(), error.message()));
    }

    public static HttpData formatError(String code, String message) {
        return toContent(Map.of("error", new ErrorDetail(code, message)));
    }

    private static String getEncoding(RequestHeaders headers) {
        return headers.get(HttpHeaderNames.CONTENT_ENCODING, Compression.IDENTITY);
    }

    private static HttpData toContent(Object document) {
        return HttpData.wrap(Json.toBytes(document));
    }
}
