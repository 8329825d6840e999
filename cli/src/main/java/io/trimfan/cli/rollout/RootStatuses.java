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
import io.trimfan.root.scoring.RootStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** The status of each root that answered, and an error message for each that did not. */
record RootStatuses(List<RootStatus> statuses, List<String> errors) {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    static RootStatuses fetchStatuses(List<RootRecord> roots, Credentials credentials) {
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
            List<CompletableFuture<RootStatus>> responses = roots.stream()
                    .map(root -> (tls == null ? "http://" : "https://") + root.address() + "/v1/status")
                    .map(uri -> client.get(uri).aggregate().thenApply(RootStatuses::parseResponse))
                    .toList();
            RootStatuses result = new RootStatuses(new ArrayList<>(), new ArrayList<>());
            for (int index = 0; index < roots.size(); index++) {
                try {
                    result.statuses.add(responses.get(index).join());
                } catch (CompletionException e) {
                    result.errors.add("root %s is not included: %s"
                            .formatted(roots.get(index).rootId(), Throwables.getRootCause(e)));
                }
            }
            return result;
        }
    }

    private static RootStatus parseResponse(AggregatedHttpResponse response) {
        if (!response.status().isSuccess()) {
            throw new TrimfanException(Code.UNAVAILABLE, "HTTP %s: %.200s", response.status(), response.contentUtf8());
        }
        return Json.parse(response.content().array(), RootStatus.class, "root status");
    }
}
