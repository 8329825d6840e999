package io.trimfan.cli.rollout;

import com.google.common.base.Throwables;
import com.linecorp.armeria.client.ClientFactory;
import com.linecorp.armeria.client.ClientFactoryBuilder;
import com.linecorp.armeria.client.WebClient;
import com.linecorp.armeria.client.WebClientBuilder;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.auth.AuthToken;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.deployment.RootRecord;
import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import io.trimfan.node.TlsFiles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** The JSON document of each root that answered, and an error message for each that did not. */
record RootResponses<T>(List<T> documents, List<String> errors) {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    static <T> RootResponses<T> fetchDocuments(
            List<RootRecord> roots, Credentials credentials, String path, Class<T> type) {
        TlsFiles tls = credentials.getTls();
        ClientFactoryBuilder factoryBuilder = ClientFactory.builder();
        if (tls != null) {
            factoryBuilder.tlsCustomizer(
                    context -> context.trustManager(tls.caCertificate().toFile()));
        }
        try (ClientFactory factory = factoryBuilder.build()) {
            WebClientBuilder clientBuilder =
                    WebClient.builder().factory(factory).responseTimeout(TIMEOUT);
            String token = credentials.findToken(Role.SCORE);
            if (token != null) {
                clientBuilder.auth(AuthToken.ofOAuth2(token));
            }
            WebClient client = clientBuilder.build();
            List<CompletableFuture<T>> responses = roots.stream()
                    .map(root -> (tls == null ? "http://" : "https://") + root.address() + path)
                    .map(uri -> client.get(uri).aggregate().thenApply(response -> parseResponse(response, type)))
                    .toList();
            RootResponses<T> result = new RootResponses<>(new ArrayList<>(), new ArrayList<>());
            for (int index = 0; index < roots.size(); index++) {
                try {
                    result.documents.add(responses.get(index).join());
                } catch (CompletionException e) {
                    result.errors.add("root %s is not included: %s"
                            .formatted(roots.get(index).rootId(), Throwables.getRootCause(e)));
                }
            }
            return result;
        }
    }

    private static <T> T parseResponse(AggregatedHttpResponse response, Class<T> type) {
        if (!response.status().isSuccess()) {
            throw new TrimfanException(Code.UNAVAILABLE, "HTTP %s: %.200s", response.status(), response.contentUtf8());
        }
        return Json.parse(response.content().array(), type, "the root's response");
    }
}
