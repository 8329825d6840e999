package io.trimfan.registryserver;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.net.HostAndPort;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.node.Role;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.util.UUID;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges {@link MemberStatus}, {@link MemberLogStatus} and {@link LogOrigin} over the admin ports, which are unauthenticated. So a response carries an HMAC of the
 * request's nonce and the status, keyed by the admin token. A member refuses a response with an unknown key, so
 * each release adds an endpoint instead.
 */
final class StatusExchange {
    static final String PATH = "/member";
    static final String CLUSTER_PATH = "/cluster";
    static final String ORIGIN_PATH = "/origin";

    private static final int TIMEOUT_MILLIS = 2000;
    private static final int MAX_RESPONSE_SIZE = 1024;

    private record Response<T>(T status, String hmac) {}

    private final RegistryOptions options;
    private final HashFunction hmac;

    StatusExchange(RegistryOptions options) {
        this.options = options;
        hmac = Hashing.hmacSha256((PATH + options.credentials().getToken(Role.ADMIN)).getBytes(UTF_8));
    }

    String createResponse(Record status, String nonce) {
        return new String(Json.toBytes(new Response<>(status, computeHmac(status, nonce))), UTF_8);
    }

    /** Returns null unless the member answers, with its own ID and the same token. */
    @Nullable
    MemberStatus fetchStatus(int memberId) {
        try {
            return fetchVerified(memberId, PATH, MemberStatus.class, MemberStatus::id);
        } catch (IOException | TrimfanException _) {
            return null;
        }
    }

    /** As {@link #fetchStatus}. A member of an earlier release has no such endpoint, and supersedes no log. */
    @Nullable
    MemberLogStatus fetchClusterStatus(int memberId) {
        try {
            return fetchVerified(memberId, CLUSTER_PATH, MemberLogStatus.class, MemberLogStatus::id);
        } catch (FileNotFoundException _) {
            return MemberLogStatus.createEmpty(memberId);
        } catch (IOException | TrimfanException _) {
            return null;
        }
    }

    /** As {@link #fetchClusterStatus}. */
    @Nullable
    LogOrigin fetchOrigin(int memberId) {
        try {
            return fetchVerified(memberId, ORIGIN_PATH, LogOrigin.class, LogOrigin::id);
        } catch (FileNotFoundException _) {
            return new LogOrigin(memberId, LogOrigin.NONE, false);
        } catch (IOException | TrimfanException _) {
            return null;
        }
    }

    private <T extends Record> @Nullable T fetchVerified(
            int memberId, String path, Class<T> type, ToIntFunction<T> idGetter) throws IOException {
        MemberAddress member = options.getMember(memberId);
        String nonce = UUID.randomUUID().toString();
        URI uri = URI.create("http://" + HostAndPort.fromParts(member.host(), member.adminPort()) + path + "?" + nonce);
        URLConnection connection = uri.toURL().openConnection(Proxy.NO_PROXY);
        connection.setConnectTimeout(TIMEOUT_MILLIS);
        connection.setReadTimeout(TIMEOUT_MILLIS);
        try (InputStream body = connection.getInputStream()) {
            Response<T> response = Json.MAPPER.readValue(
                    body.readNBytes(MAX_RESPONSE_SIZE),
                    Json.MAPPER.getTypeFactory().constructParametricType(Response.class, type));
            T status = response == null ? null : response.status();
            return status != null
                            && computeHmac(status, nonce).equals(response.hmac())
                            && idGetter.applyAsInt(status) == memberId
                    ? status
                    : null;
        }
    }

    private String computeHmac(Record status, String nonce) {
        return hmac.newHasher()
                .putString(nonce, UTF_8)
                .putBytes(Json.toBytes(status))
                .hash()
                .toString();
    }
}
