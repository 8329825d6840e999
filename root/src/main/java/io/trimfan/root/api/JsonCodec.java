package io.trimfan.root.api;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.common.ResponseHeadersBuilder;
import io.netty.buffer.ByteBufAllocator;
import io.trimfan.core.Json;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.root.scoring.ScoreResult;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** HTTP/JSON calls. Requests may have any Content-Type, so that a plain {@code curl -d} works. */
enum JsonCodec implements ApiCodec {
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
    public ScoreArguments decodeScoreRequest(byte[] body, FeatureResolver resolver) {
        return new ScoreJsonReader(resolver).readRequest(body);
    }

    @Override
    public HttpResponse encodeScoreResponse(ScoreResult result, List<String> debugInputs, ByteBufAllocator allocator) {
        return HttpResponse.of(
                HttpStatus.OK,
                MediaType.JSON,
                HttpData.wrap(ScoreJsonWriter.writeResponse(result, debugInputs, allocator)));
    }

    @Override
    public WriteBatch decodeWriteRequest(byte[] body, Catalog catalog) {
        return new WriteJsonReader().readWriteRequest(body, catalog);
    }

    @Override
    public HttpResponse encodeWriteResponse(long[] revisions) {
        return toResponse(Map.of(
                "revisions", Arrays.stream(revisions).mapToObj(Long::toString).toList()));
    }

    @Override
    public DeleteBatch decodeDeleteRequest(byte[] body) {
        return new WriteJsonReader().readDeleteRequest(body);
    }

    @Override
    public HttpResponse encodeDeleteResponse(int deletedCount) {
        return toResponse(Map.of("deleted_count", deletedCount));
    }

    @Override
    public HttpResponse encodeError(ApiError error) {
        ResponseHeadersBuilder headers =
                ResponseHeaders.builder(error.httpStatus()).contentType(MediaType.JSON);
        if (error.httpStatus().equals(HttpStatus.UNAUTHORIZED)) {
            headers.add(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        }
        return HttpResponse.of(headers.build(), formatError(error.code(), error.message()));
    }

    static HttpData formatError(String code, String message) {
        return HttpData.wrap(Json.toBytes(Map.of("error", new ErrorDetail(code, message))));
    }

    private static HttpResponse toResponse(Object document) {
        return HttpResponse.of(HttpStatus.OK, MediaType.JSON, Json.toBytes(document));
    }
}
