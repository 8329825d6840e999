package io.trimfan.cli.option;

import com.linecorp.armeria.client.ClientFactory;
import com.linecorp.armeria.client.ClientFactoryBuilder;
import com.linecorp.armeria.client.WebClient;
import com.linecorp.armeria.client.WebClientBuilder;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.auth.AuthToken;
import io.trimfan.core.deployment.RootRecord;
import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import io.trimfan.node.TlsFiles;
import io.trimfan.transport.netty.JdkResolverGroup;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Calls the HTTP API of roots with the cluster's score token. */
public final class RootClient implements AutoCloseable {
    private final ClientFactory factory;
    private final WebClient client;
    private final String scheme;

    public RootClient(Credentials credentials, Duration timeout) {
        TlsFiles tls = credentials.getTls();
        ClientFactoryBuilder factoryBuilder =
                ClientFactory.builder().addressResolverGroupFactory(_ -> new JdkResolverGroup());
        if (tls != null) {
            factoryBuilder.tlsCustomizer(
                    context -> context.trustManager(tls.caCertificate().toFile()));
        }
        factory = factoryBuilder.build();
        WebClientBuilder clientBuilder =
                WebClient.builder().factory(factory).responseTimeout(timeout).maxResponseLength(0);
        String token = credentials.findToken(Role.SCORE);
        if (token != null) {
            clientBuilder.auth(AuthToken.ofOAuth2(token));
        }
        client = clientBuilder.build();
        scheme = tls == null ? "http://" : "https://";
    }

    public CompletableFuture<AggregatedHttpResponse> sendGet(RootRecord root, String path) {
        return client.get(scheme + root.address() + path).aggregate();
    }

    public CompletableFuture<AggregatedHttpResponse> sendPost(RootRecord root, String path, byte[] body) {
        return client.post(scheme + root.address() + path, body).aggregate();
    }

    @Override
    public void close() {
        factory.close();
    }
}
