package io.trimfan.cli.option;

import com.google.common.base.Throwables;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.deployment.RootRecord;
import io.trimfan.node.Credentials;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** The JSON document of each root that answered, and an error message for each that did not. */
public record RootResponses<T>(List<T> documents, List<String> errors) {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    public static <T> RootResponses<T> fetchDocuments(
            List<RootRecord> roots, Credentials credentials, String path, Class<T> type) {
        try (RootClient client = new RootClient(credentials, TIMEOUT)) {
            List<CompletableFuture<T>> responses = roots.stream()
                    .map(root -> client.sendGet(root, path).thenApply(response -> parseResponse(response, type)))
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
