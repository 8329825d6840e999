package io.trimfan.root.api;

import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import io.trimfan.node.TlsFiles;
import io.trimfan.root.api.http.Authorizer;
import io.trimfan.root.scoring.ScoringService;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.ByteBuffer;
import javax.net.ssl.HttpsURLConnection;

/** Both ends of the route that lists a root's most recently used candidates, as big-endian 64-bit IDs. */
public final class RecentCandidates {
    static final String PATH = "/internal/v1/recent-candidates";

    private static final int MAX_ID_COUNT = 100_000;
    private static final int TIMEOUT_MILLIS = 2000;

    private RecentCandidates() {}

    static byte[] encodeIds(ScoringService service) {
        long[] ids = service.listRecentCandidateIds(MAX_ID_COUNT);
        ByteBuffer body = ByteBuffer.allocate(ids.length * Long.BYTES);
        body.asLongBuffer().put(ids);
        return body.array();
    }

    /** Blocks until the root at {@code address} has returned its IDs, most recently used first. */
    public static long[] fetchIds(String address, Credentials credentials) throws IOException {
        TlsFiles tls = credentials.getTls();
        URI uri = URI.create((tls == null ? "http://" : "https://") + address + PATH);
        // The JDK's client shares no code with the request path, whose profiles the warm-up is collecting.
        HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
        try {
            if (tls != null) {
                ((HttpsURLConnection) connection)
                        .setSSLSocketFactory(tls.createClientSocketContext().getSocketFactory());
            }
            connection.setConnectTimeout(TIMEOUT_MILLIS);
            connection.setReadTimeout(TIMEOUT_MILLIS);
            connection.setInstanceFollowRedirects(false);
            connection.setRequestProperty("Accept", "*/*");
            connection.setRequestProperty("Authorization", Authorizer.BEARER_PREFIX + credentials.getToken(Role.NODE));
            if (connection.getResponseCode() != HttpURLConnection.HTTP_OK) {
                throw new IOException("GET %s returned status %d".formatted(uri, connection.getResponseCode()));
            }
            byte[] body = connection.getInputStream().readNBytes(MAX_ID_COUNT * Long.BYTES);
            long[] ids = new long[body.length / Long.BYTES];
            ByteBuffer.wrap(body).asLongBuffer().get(ids);
            return ids;
        } finally {
            connection.disconnect();
        }
    }
}
