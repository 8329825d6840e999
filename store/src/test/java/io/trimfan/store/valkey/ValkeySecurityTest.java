package io.trimfan.store.valkey;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.store.FeatureStoreContract.createGroup;
import static io.trimfan.store.FeatureStoreContract.createWrites;
import static io.trimfan.store.FeatureStoreContract.fetchRow;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.testing.Programs;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.backend.StoreUri;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValkeySecurityTest {
    private static final String SECRET = "s3cret";

    @TempDir
    Path directory;

    private static void assertUsable(String uri) {
        try (FeatureStore store = FeatureStore.open(uri)) {
            long revision = awaitResult(store.writeRows(CANDIDATE, createWrites(1, 1, createGroup("tags"))))[0];
            assertThat(fetchRow(store, 1).getRevision()).isEqualTo(revision);
        }
    }

    private static void assertRefused(Runnable operation, String expectedText) {
        assertThatThrownBy(operation::run)
                .isInstanceOf(TrimfanException.class)
                .hasMessageContaining(expectedText)
                .satisfies(failure ->
                        assertThat(Throwables.getStackTraceAsString(failure)).doesNotContain(SECRET));
    }

    /** Writes a self-signed NAME.crt and its NAME.key, and returns their common prefix. */
    private String createCertificate(String name, String subjectAlternativeName) throws Exception {
        String command =
                ("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -days 1 -subj /CN=%1$s"
                                + " -addext subjectAltName=%2$s -keyout %1$s.key -out %1$s.crt")
                        .formatted(name, subjectAlternativeName);
        Programs.assumeOnPath("openssl");
        Programs.runProgram(new ProcessBuilder(Splitter.on(' ').splitToList(command)).directory(directory.toFile()));
        return directory.resolve(name).toString();
    }

    private Path writeSecretFile(String name, String text) throws IOException {
        return Files.setPosixFilePermissions(
                Files.writeString(directory.resolve(name), text), PosixFilePermissions.fromString("rw-r-----"));
    }

    @ParameterizedTest
    @CsvSource({"password_file=FILE", "cert_file=FILE&key_file=FILE"})
    void refusesWorldReadableSecret(String query) throws IOException {
        Path file = Files.setPosixFilePermissions(
                writeSecretFile("secret", SECRET), PosixFilePermissions.fromString("rw-r--r--"));

        assertRefused(
                () -> FeatureStore.open("rediss://127.0.0.1:1?" + query.replace("FILE", file.toString())), "chmod 600");
    }

    @Test
    void authenticatesWithPasswordFile() throws IOException {
        Path passwordFile = writeSecretFile("password", SECRET + "\n");
        Path userPasswordFile = writeSecretFile("user-password", SECRET + "2");
        try (ValkeyServer server = new ValkeyServer(
                directory,
                "--requirepass",
                SECRET,
                "--user",
                "ranker",
                "on",
                ">" + SECRET + "2",
                "~trimfan:*",
                "+@all",
                "-@dangerous",
                "+info",
                "+config|get")) {
            assertUsable(server.getUri() + "?password_file=" + passwordFile);
            assertUsable("redis://ranker@127.0.0.1:%d?password_file=%s".formatted(server.getPort(), userPasswordFile));
            assertRefused(() -> FeatureStore.open(server.getUri()), "NOAUTH");
            assertRefused(() -> FeatureStore.open(server.getUri() + "?password_file=" + userPasswordFile), "WRONGPASS");
        }
    }

    @Test
    void userWithoutInfoIsToldTheRequiredRules() throws IOException {
        try (ValkeyServer server = new ValkeyServer(directory)) {
            server.runOkCommand("ACL SETUSER default -@dangerous");

            assertRefused(() -> FeatureStore.open(server.getUri()), "+@all -@dangerous +info");
        }
    }

    @Test
    void refusesSentinelByName() throws IOException {
        int port = ValkeyServer.findFreePort();
        Path configuration = Files.writeString(directory.resolve("sentinel.conf"), "bind 127.0.0.1\nport " + port);
        Process sentinel = new ProcessBuilder(
                        ValkeyServer.findExecutable().toString(), configuration.toString(), "--sentinel")
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        try {
            await().atMost(ValkeyServer.TIMEOUT)
                    .untilAsserted(() -> assertRefused(
                            () -> FeatureStore.open("redis://127.0.0.1:" + port), "Sentinel is not supported"));
        } finally {
            sentinel.destroyForcibly().onExit().join();
        }
    }

    @Test
    void verifiesCertificatesInBothDirections() throws Exception {
        String serverFiles = createCertificate("server", "IP:127.0.0.1");
        String clientFiles = createCertificate("client", "DNS:client.invalid");
        int tlsPort = ValkeyServer.findFreePort();
        try (ValkeyServer server = new ValkeyServer(
                directory,
                "--tls-port",
                Integer.toString(tlsPort),
                "--tls-cert-file",
                serverFiles + ".crt",
                "--tls-key-file",
                serverFiles + ".key",
                "--tls-ca-cert-file",
                clientFiles + ".crt")) {
            String baseUri = "valkeys://127.0.0.1:" + tlsPort + "?";
            String clientUri = baseUri + "cert_file=%1$s.crt&key_file=%1$s.key".formatted(clientFiles);

            assertUsable(clientUri + "&ca_file=" + serverFiles + ".crt");
            assertRefused(() -> FeatureStore.open(clientUri), "certification path");
            assertRefused(() -> FeatureStore.open(baseUri + "ca_file=" + serverFiles + ".crt"), "cannot connect");

            // The certificate is now trusted, but names another host.
            assertThat(server.runCommand(
                            "CONFIG SET tls-cert-file %1$s.crt tls-key-file %1$s.key".formatted(clientFiles)))
                    .isEqualTo("+OK");
            assertRefused(
                    () -> FeatureStore.open(clientUri + "&ca_file=" + clientFiles + ".crt"), "subject alternative");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "redis://:s3cret@127.0.0.1, password_file",
        "rediss://user:s3cret@127.0.0.1:6380/1, TRIMFAN_FEATURE_STORE_PASSWORD",
        "redis://user:s3cret/x@127.0.0.1, malformed",
        "redis://user:s3cret?x@127.0.0.1, malformed",
        "redis://user:x?s3cret=y@127.0.0.1, malformed",
        "redis://127.0.0.1?password=s3cret, unknown parameter 'password'",
        "redis://127.0.0.1?ca_file=ca.pem, require the scheme",
        "rediss://127.0.0.1?key_file=key.pem, both cert_file and key_file",
        "postgres://user:s3cret@127.0.0.1, expected sqlite:PATH",
        "redis-sentinel://:s3cret@127.0.0.1:26379/0#primary, Sentinel is not supported",
        "redis://127.0.0.1?durability=none, expected durable or rebuildable",
        "sqlite:, expected sqlite:PATH"
    })
    void refusesInvalidUriWithoutRepeatingIt(String uri, String expectedText) {
        assertRefused(() -> StoreUri.parse(uri), expectedText);
    }
}
