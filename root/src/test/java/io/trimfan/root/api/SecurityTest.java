package io.trimfan.root.api;

import static io.trimfan.root.api.ApiFixture.JSON_REQUEST;
import static io.trimfan.root.api.ApiFixture.REQUEST;
import static io.trimfan.root.api.ApiFixture.assertError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.ChannelCredentials;
import io.grpc.ClientInterceptors;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.MetadataUtils;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.trimfan.api.v1.FeaturesGrpc;
import io.trimfan.api.v1.ScoringGrpc;
import io.trimfan.api.v1.WriteFeaturesRequest;
import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import io.trimfan.node.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecurityTest {
    private static final String DELETE_REQUEST = "{\"scope\":\"user\",\"ids\":[1]}";

    @TempDir
    Path directory;

    @Test
    void httpCallsRequireTheirRole() {
        Credentials credentials = Credentials.generate(null);
        String[] scoreHeader = {"Authorization", "bearer " + credentials.getToken(Role.SCORE)};
        String[] writeHeader = {"Authorization", "Bearer " + credentials.getToken(Role.WRITE)};
        try (ApiFixture api = new ApiFixture(directory, credentials)) {
            assertError(api.postJson("/v1/score", JSON_REQUEST), 401, "UNAUTHENTICATED", "score token");
            assertError(
                    api.postJson("/v1/score", JSON_REQUEST, "Authorization", "Bearer wrong"),
                    401,
                    "UNAUTHENTICATED",
                    "score token");
            assertError(api.fetchPath("/v1/status"), 401, "UNAUTHENTICATED", "score token");
            assertError(api.postJson("/v1/score", JSON_REQUEST, writeHeader), 403, "PERMISSION_DENIED", "score token");
            assertError(api.postJson("/v1/features/write", "{}", scoreHeader), 403, "PERMISSION_DENIED", "write token");
            assertError(
                    api.postJson("/v1/entities/delete", DELETE_REQUEST, scoreHeader),
                    403,
                    "PERMISSION_DENIED",
                    "write token");
            assertThat(api.service.queries).isEmpty();

            assertThat(api.postJson("/v1/score", JSON_REQUEST, scoreHeader).statusCode())
                    .isEqualTo(200);
            assertThat(api.postJson("/v1/entities/delete", DELETE_REQUEST, writeHeader)
                            .statusCode())
                    .isEqualTo(200);
            assertThat(api.fetchPath("/health/ready").statusCode()).isEqualTo(200);
        }
    }

    @Test
    void recentCandidatesRequireTheNodeToken() throws IOException {
        Credentials credentials = Credentials.generate(null);
        try (ApiFixture api = new ApiFixture(directory, credentials)) {
            String address = "127.0.0.1:" + api.server.getPort();
            assertError(api.fetchPath(RecentCandidates.PATH), 401, "UNAUTHENTICATED", "node token");
            assertThatThrownBy(() -> RecentCandidates.fetchIds(address, Credentials.generate(null)))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("status 401");
            assertThat(RecentCandidates.fetchIds(address, credentials.selectRoles(Role.NODE)))
                    .containsExactly(7, Long.MIN_VALUE, 3);
        }
    }

    @Test
    void recentCandidatesAreFetchedOnlyFromTrustedRoot() throws Exception {
        Credentials credentials = Credentials.generate(createTlsFiles("server"));
        Credentials otherCredentials = Credentials.generate(createTlsFiles("other"));
        try (ApiFixture api = new ApiFixture(directory, credentials)) {
            String address = "127.0.0.1:" + api.server.getPort();
            assertThat(RecentCandidates.fetchIds(address, credentials)).hasSize(3);
            assertThatThrownBy(() -> RecentCandidates.fetchIds(address, otherCredentials))
                    .isInstanceOf(SSLException.class);
        }
    }

    @Test
    void grpcScoringClientOverTlsCannotWrite() throws Exception {
        Credentials credentials = Credentials.generate(createTlsFiles("server"));
        ChannelCredentials trust = TlsChannelCredentials.newBuilder()
                .trustManager(credentials.getTls().caCertificate().toFile())
                .build();
        Metadata metadata = new Metadata();
        metadata.put(
                Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER),
                "Bearer " + credentials.getToken(Role.SCORE));
        try (ApiFixture api = new ApiFixture(directory, credentials)) {
            ManagedChannel anonymous = Grpc.newChannelBuilderForAddress("127.0.0.1", api.server.getPort(), trust)
                    .build();
            var authenticated =
                    ClientInterceptors.intercept(anonymous, MetadataUtils.newAttachHeadersInterceptor(metadata));
            try {
                assertThat(ScoringGrpc.newBlockingStub(authenticated)
                                .score(REQUEST)
                                .getResultsCount())
                        .isOne();
                assertError(
                        () -> ScoringGrpc.newBlockingStub(anonymous).score(REQUEST),
                        Status.Code.UNAUTHENTICATED,
                        "score token");
                assertError(
                        () -> FeaturesGrpc.newBlockingStub(authenticated)
                                .writeFeatures(WriteFeaturesRequest.getDefaultInstance()),
                        Status.Code.PERMISSION_DENIED,
                        "write token");
                assertThatThrownBy(() -> api.fetchPath("/health/live"))
                        .as("plaintext")
                        .hasCauseInstanceOf(IOException.class);
            } finally {
                anonymous.shutdownNow();
            }
        }
    }

    @Test
    void webPageCannotWriteToRootWithoutCredentials() {
        try (ApiFixture api = new ApiFixture(directory, Credentials.NONE)) {
            assertError(
                    api.postJson("/v1/entities/delete", DELETE_REQUEST, "Origin", "null"),
                    403,
                    "PERMISSION_DENIED",
                    "Origin");
        }
    }

    @Test
    void nodeLinkVerifiesAuthorityAndHost() throws Exception {
        TlsFiles server = createTlsFiles("server");

        assertThatCode(() -> performHandshake(server, server, "127.0.0.1")).doesNotThrowAnyException();
        assertThatThrownBy(() -> performHandshake(server, server, "127.0.0.2"))
                .hasStackTraceContaining("No subject alternative names matching");
        TlsFiles otherAuthority = createTlsFiles("other");
        assertThatThrownBy(() -> performHandshake(server, otherAuthority, "127.0.0.1"))
                .hasStackTraceContaining("PKIX");
    }

    private static void performHandshake(TlsFiles serverFiles, TlsFiles clientFiles, String host) {
        SslHandler clientHandler = clientFiles.createClientContext().newHandler(ByteBufAllocator.DEFAULT, host, 1);
        EmbeddedChannel client = new EmbeddedChannel(clientHandler);
        EmbeddedChannel server =
                new EmbeddedChannel(serverFiles.createServerContext().newHandler(ByteBufAllocator.DEFAULT));
        while (!client.outboundMessages().isEmpty()) {
            server.writeInbound(client.<ByteBuf>readOutbound());
            while (!server.outboundMessages().isEmpty()) {
                client.writeInbound(server.<ByteBuf>readOutbound());
            }
        }
        assertThat(clientHandler.handshakeFuture().isSuccess()).isTrue();
    }

    private TlsFiles createTlsFiles(String name) throws Exception {
        X509Bundle authority = new CertificateBuilder()
                .subject("CN=" + name + "-ca")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        X509Bundle node = new CertificateBuilder()
                .subject("CN=" + name)
                .addSanIpAddress("127.0.0.1")
                .buildIssuedBy(authority);
        return new TlsFiles(
                writePem(node.getCertificatePEM()),
                writePem(node.getPrivateKeyPEM()),
                writePem(authority.getCertificatePEM()));
    }

    private Path writePem(String content) throws IOException {
        return Files.writeString(Files.createTempFile(directory, "tls", ".pem"), content);
    }
}
