package io.trimfan.root.api;

import static io.trimfan.root.api.ApiFixture.JSON_REQUEST;
import static io.trimfan.root.api.ApiFixture.REQUEST;
import static io.trimfan.root.api.ApiFixture.TIMEOUT;
import static io.trimfan.root.api.ApiFixture.assertError;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import com.google.common.primitives.Bytes;
import io.grpc.Status;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.api.v1.ScoringGrpc;
import io.trimfan.root.api.call.ApiLimits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.http.HttpResponse;
import java.util.Arrays;
import java.util.Collections;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompressionTest extends AbstractApiTest {
    @ParameterizedTest
    @ValueSource(strings = {"gzip", "deflate"})
    void jsonRequestIsDecompressedUpToSizeLimit(String encoding) throws IOException {
        String largest = Strings.padEnd(JSON_REQUEST, ApiLimits.MAX_BODY_BYTES, ' ');

        assertThat(postBody(encoding, compressText(encoding, largest)).statusCode())
                .isEqualTo(200);
        assertThat(api.service.queries.remove().candidateIds()).containsExactly(2);
        assertError(postBody(encoding, compressText(encoding, largest + " ")), 413, "TOO_LARGE", "16777216 bytes");
    }

    @Test
    void grpcRequestIsDecompressedUpToSizeLimit() {
        ScoringGrpc.ScoringBlockingStub stub =
                ScoringGrpc.newBlockingStub(api.channel).withCompression("gzip").withDeadlineAfter(TIMEOUT);
        ScoreRequest tooLong = REQUEST.toBuilder()
                .addModels("x".repeat(ApiLimits.MAX_BODY_BYTES))
                .build();

        assertThat(stub.score(REQUEST).getResults(0).getScoresList()).containsExactly(0.5f);
        assertError(() -> stub.score(tooLong), Status.Code.RESOURCE_EXHAUSTED, "16777216 bytes");
    }

    @Test
    void emptyGzipMembersAreSkippedOrRefused() throws IOException {
        byte[] empty = compressText("gzip", "");
        byte[] request = compressText("gzip", JSON_REQUEST);
        byte[] manyEmpty = Bytes.concat(Collections.nCopies(200_000, empty).toArray(byte[][]::new));

        assertThat(postBody("gzip", Bytes.concat(empty, request, empty)).statusCode())
                .isEqualTo(200);
        assertError(postBody("gzip", Bytes.concat(manyEmpty, request)), 400, "INVALID_ARGUMENT", "empty gzip members");
    }

    @Test
    void errorNamesTheEncoding() throws IOException {
        byte[] body = compressText("gzip", JSON_REQUEST);

        assertError(postBody("br", body), 400, "INVALID_ARGUMENT", "'br', expected gzip or deflate");
        assertError(
                postBody("gzip", Arrays.copyOf(body, body.length - 4)),
                400,
                "INVALID_ARGUMENT",
                "not valid gzip data: it is truncated");
    }

    @Test
    void characterSetInEncodingHeaderIsIgnored() {
        assertThat(postBody("UTF-8", JSON_REQUEST.getBytes(UTF_8)).statusCode()).isEqualTo(200);
    }

    private HttpResponse<String> postBody(String encoding, byte[] body) {
        return api.postBytes("/v1/score", body, "Content-Encoding", encoding);
    }

    private static byte[] compressText(String encoding, String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream output =
                encoding.equals("gzip") ? new GZIPOutputStream(bytes) : new DeflaterOutputStream(bytes)) {
            output.write(text.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }
}
