package io.trimfan.node;

import static com.google.common.base.Preconditions.checkArgument;
import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Maps;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The tokens that a process presents or accepts, and its TLS files. Immutable. Each token grants exactly one role,
 * and a file holds only the roles that its process needs. No message and no {@code toString} contains a token.
 */
public final class Credentials {
    /** No authentication and no TLS, which is allowed only on loopback. */
    public static final Credentials NONE = new Credentials(Map.of(), null);

    private static final int FORMAT_VERSION = 1;
    private static final int GENERATED_TOKEN_BYTES = 32;
    // RFC 6750's alphabet, so that a token is valid in an HTTP header.
    private static final Pattern TOKEN_PATTERN = Pattern.compile("[A-Za-z0-9._~+/=-]{16,256}");

    @JsonInclude(JsonInclude.Include.NON_NULL)
    private record Document(
            int version,
            @Nullable Map<Role, String> tokens,
            @Nullable TlsDocument tls) {}

    private record TlsDocument(
            @Nullable String certificate,
            @Nullable String privateKey,
            @Nullable String caCertificate) {}

    private final Map<Role, String> tokens;
    private final @Nullable TlsFiles tls;

    private Credentials(Map<Role, String> tokens, @Nullable TlsFiles tls) {
        this.tokens = Maps.immutableEnumMap(tokens);
        this.tls = tls;
    }

    /** Returns a new random token for every role. */
    public static Credentials generate(@Nullable TlsFiles tls) {
        SecureRandom random = new SecureRandom();
        Map<Role, String> tokens = Maps.toMap(EnumSet.allOf(Role.class), _ -> {
            byte[] token = new byte[GENERATED_TOKEN_BYTES];
            random.nextBytes(token);
            return HexFormat.of().formatHex(token);
        });
        return new Credentials(tokens, tls);
    }

    /** Reads {@code file}, or returns {@link #NONE} if it is null. TLS paths are relative to its directory. */
    public static Credentials load(@Nullable Path file) {
        if (file == null) {
            return NONE;
        }
        Document document = parseDocument(file);
        if (document.version() != FORMAT_VERSION) {
            throw invalidArgument("%s has version=%d, expected %d", file, document.version(), FORMAT_VERSION);
        }
        Map<Role, String> tokens = document.tokens();
        if (tokens == null || tokens.isEmpty()) {
            throw invalidArgument("%s has no tokens", file);
        }
        tokens.forEach((role, token) -> {
            if (token == null || !TOKEN_PATTERN.matcher(token).matches()) {
                throw invalidArgument("the %s token in %s must match %s", role, file, TOKEN_PATTERN);
            }
        });
        if (Set.copyOf(tokens.values()).size() < tokens.size()) {
            throw invalidArgument("two roles in %s have the same token", file);
        }
        TlsDocument tls = document.tls();
        return new Credentials(
                tokens,
                tls == null
                        ? null
                        : new TlsFiles(
                                resolveTlsPath(file, "certificate", tls.certificate()),
                                resolveTlsPath(file, "private_key", tls.privateKey()),
                                resolveTlsPath(file, "ca_certificate", tls.caCertificate())));
    }

    private static Document parseDocument(Path file) {
        byte[] content = SecretFiles.readFile(file);
        try {
            return Json.parse(content, Document.class, file.toString());
        } catch (TrimfanException _) {
            // The parser's message quotes its input, which may be a token.
            throw invalidArgument(
                    "%s is not a credentials file: expected JSON with 'version', 'tokens' by role %s and optional 'tls'",
                    file, EnumSet.allOf(Role.class));
        }
    }

    private static Path resolveTlsPath(Path file, String key, @Nullable String path) {
        if (path == null) {
            throw invalidArgument("%s requires the key 'tls.%s'", file, key);
        }
        return file.toAbsolutePath().resolveSibling(path);
    }

    /** Writes a new file that only its owner can access. Refuses to overwrite. */
    public void save(Path file) {
        TlsDocument tlsDocument = tls == null
                ? null
                : new TlsDocument(
                        tls.certificate().toAbsolutePath().toString(),
                        tls.privateKey().toAbsolutePath().toString(),
                        tls.caCertificate().toAbsolutePath().toString());
        SecretFiles.createFile(file, Json.toBytes(new Document(FORMAT_VERSION, tokens, tlsDocument)));
    }

    /** Returns a copy with only the tokens of the given roles. */
    public Credentials selectRoles(Role... roles) {
        checkArgument(roles.length > 0, "credentials without roles would turn authentication off");
        return new Credentials(Maps.toMap(List.of(roles), this::getToken), tls);
    }

    /** Whether peers must authenticate. False only for {@link #NONE}. */
    public boolean isEnabled() {
        return !tokens.isEmpty();
    }

    public @Nullable String findToken(Role role) {
        return tokens.get(role);
    }

    /** Returns the token to present for {@code role}, which is empty for {@link #NONE}. */
    public String getToken(Role role) {
        String token = isEnabled() ? tokens.get(role) : "";
        if (token == null) {
            throw new TrimfanException(
                    Code.PERMISSION_DENIED, "the credentials have no %s token, only %s", role, tokens.keySet());
        }
        return token;
    }

    /** Whether {@code presentedToken} grants {@code role}. The time taken depends only on its length. */
    public boolean isAuthorized(Role role, String presentedToken) {
        String token = tokens.get(role);
        return token == null
                ? !isEnabled()
                : MessageDigest.isEqual(presentedToken.getBytes(UTF_8), token.getBytes(UTF_8));
    }

    public @Nullable TlsFiles getTls() {
        return tls;
    }

    /** Refuses to listen without authentication on an address that other machines can reach. */
    public void checkBindAddress(String host) {
        if (!isLoopback(host) && !isEnabled()) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "host=%s is not a loopback address, so it requires --credentials FILE;"
                            + " create one with: trimfan credentials generate",
                    host);
        }
    }

    static boolean isLoopback(String host) {
        try {
            return InetAddress.getByName(host).isLoopbackAddress();
        } catch (UnknownHostException e) {
            throw new TrimfanException(Code.INVALID_ARGUMENT, e, "host=%s does not resolve to an address", host);
        }
    }

    @Override
    public String toString() {
        return "Credentials[roles=%s, tls=%s]".formatted(tokens.keySet(), tls);
    }
}
