package io.trimfan.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.base.Throwables;
import io.trimfan.core.TrimfanException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CredentialsTest {
    private static final String SECRET = "secret0123456789abcdef";

    @TempDir
    Path directory;

    @Test
    void savedFileIsPrivateAndLoadsBack() throws IOException {
        Path file = directory.resolve("credentials.json");
        TlsFiles tls = new TlsFiles(directory.resolve("a.pem"), directory.resolve("b.pem"), directory.resolve("c.pem"));
        Credentials saved = Credentials.generate(tls);
        saved.save(file);

        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                .isEqualTo("rw-------");
        assertThatThrownBy(() -> Credentials.generate(null).save(file)).hasMessageContaining("already exists");
        Credentials loaded = Credentials.load(file);
        assertThat(loaded.getTls()).isEqualTo(tls);
        for (Role role : Role.values()) {
            assertThat(loaded.getToken(role)).isEqualTo(saved.getToken(role));
            assertThat(loaded.toString()).doesNotContain(saved.getToken(role));
        }
    }

    @Test
    void eachTokenGrantsOnlyItsRole() {
        Credentials credentials = Credentials.generate(null);
        for (Role required : Role.values()) {
            for (Role presented : Role.values()) {
                assertThat(credentials.isAuthorized(required, credentials.getToken(presented)))
                        .isEqualTo(required == presented);
            }
            assertThat(credentials.isAuthorized(required, "")).isFalse();
            assertThat(credentials.isAuthorized(
                            required, credentials.getToken(required).substring(0, 32)))
                    .isFalse();
        }
    }

    @Test
    void roleWithoutTokenIsDeniedToEveryone() {
        Credentials credentials = Credentials.generate(null).selectRoles(Role.SCORE);

        assertThat(credentials.isAuthorized(Role.WRITE, "")).isFalse();
        assertThatThrownBy(() -> credentials.getToken(Role.WRITE)).hasMessageContaining("no write token");
    }

    @Test
    void nonLoopbackAddressRequiresCredentials() {
        Credentials.NONE.checkBindAddress("127.0.0.1");
        Credentials.generate(null).checkBindAddress("0.0.0.0");
        assertThatThrownBy(() -> Credentials.NONE.checkBindAddress("0.0.0.0")).hasMessageContaining("--credentials");
    }

    @Test
    void worldReadableFileIsRefused() throws IOException {
        Path file = directory.resolve("credentials.json");
        Credentials.generate(null).save(file);
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));

        assertThatThrownBy(() -> Credentials.load(file)).hasMessageContaining("chmod 600");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SECRET                                                     | is not a credentials file
            {"version":1,"tokens":{"SECRET":"score"}}                  | is not a credentials file
            {"version":2,"tokens":{"score":"SECRET"}}                  | version=2, expected 1
            {"version":1,"tokens":{}}                                  | has no tokens
            {"version":1,"tokens":{"score":"SECRET "}}                 | must match
            {"version":1,"tokens":{"score":null}}                      | must match
            {"version":1,"tokens":{"score":"SECRET","write":"SECRET"}} | have the same token
            {"version":1,"tokens":{"score":"SECRET"},"tls":{}}         | tls.certificate
            """)
    void invalidFileIsRefusedWithoutQuotingTokens(String content, String expectedMessage) {
        Path file = directory.resolve("credentials.json");
        SecretFiles.createFile(file, content.replace("SECRET", SECRET).getBytes(UTF_8));

        TrimfanException error = catchThrowableOfType(TrimfanException.class, () -> Credentials.load(file));
        assertThat(error).hasMessageContaining(expectedMessage);
        assertThat(Throwables.getStackTraceAsString(error)).doesNotContain(SECRET);
    }
}
