package io.trimfan.registryserver;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.net.HostAndPort;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.node.Role;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges {@link MemberStatus} over the admin ports, which are unauthenticated. So a response carries an HMAC of the
 * request's nonce and the status, keyed by the admin token.
 */
final class StatusExchange {
    static final String PATH = "/member";

    private static final int TIMEOUT_MILLIS = 2000;
    private static final int MAX_RESPONSE_SIZE = 1024;

    private record Response(MemberStatus status, String hmac) {}

    private final RegistryOptions options;
    private final HashFunction hmac;

    StatusExchange(RegistryOptions options) {
        this.options = options;
        hmac = Hashing.hmacSha256((PATH + options.credentials().getToken(Role.ADMIN)).getBytes(UTF_8));
    }

    String createResponse(MemberStatus status, String nonce) {
        return new String(Json.toBytes(signStatus(status, nonce)), UTF_8);
    }

    /** Returns null unless the member answers, with its own ID and the same token. */
    @Nullable
    MemberStatus fetchStatus(int memberId) {
        MemberAddress member = options.getMember(memberId);
        String nonce = UUID.randomUUID().toString();
        URI uri = URI.create("http://" + HostAndPort.fromParts(member.host(), member.adminPort()) + PATH + "?" + nonce);
        try {
            URLConnection connection = uri.toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(TIMEOUT_MILLIS);
            connection.setReadTimeout(TIMEOUT_MILLIS);
            try (InputStream body = connection.getInputStream()) {
                Response response = Json.parse(body.readNBytes(MAX_RESPONSE_SIZE), Response.class, "member status");
                MemberStatus status = response.status();
                return response.equals(signStatus(status, nonce)) && status.id() == memberId ? status : null;
            }
        } catch (IOException | TrimfanException _) {
            return null;
        }
    }

    private Response signStatus(MemberStatus status, String nonce) {
        return new Response(
                status,
                hmac.newHasher()
                        .putString(nonce, UTF_8)
                        .putBytes(Json.toBytes(status))
                        .hash()
                        .toString());
    }
}
