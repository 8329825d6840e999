package io.trimfan.root.api.call;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.RequestHeaders;
import io.netty.buffer.ByteBufAllocator;
import io.trimfan.core.catalog.Catalog;
import java.time.Duration;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The messages of one protocol. Stateless. Decoding fails only with a {@link io.trimfan.core.TrimfanException}. */
public interface ApiCodec {
    String getProtocolName();

    String getPath(ApiMethod method);

    /** Returns the timeout that the protocol carries outside the message, if any. */
    @Nullable
    Duration findTimeout(RequestHeaders headers);

    boolean isCompressed(RequestHeaders headers, byte[] body);

    /** Returns a compressed {@code body} as it would be uncompressed. See {@link Compression#decompressBody}. */
    byte[] decompressBody(RequestHeaders headers, byte[] body, IntConsumer reserver);

    ScoreArguments decodeScoreRequest(byte[] body, FeatureResolver resolver);

    HttpData encodeScoreResponse(ScoreReply reply, ByteBufAllocator allocator);

    EventBatch decodeWriteRequest(byte[] body, Catalog catalog, WriteBatch.Mode mode);

    HttpData encodeWriteResponse(BatchResult result);

    EventBatch decodeDeleteRequest(byte[] body);

    HttpData encodeDeleteResponse(BatchResult result);

    /** Returns the successful response with {@code content}, which one of the methods above has encoded. */
    EncodedResponse toResponse(HttpData content);

    EncodedResponse encodeError(ApiError error);
}
