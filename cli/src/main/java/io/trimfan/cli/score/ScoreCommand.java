package io.trimfan.cli.score;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Throwables;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import io.trimfan.cli.option.ClusterOption;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.cli.option.RootClient;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.deployment.RootRecord;
import io.trimfan.registry.RegistryClient;
import io.trimfan.registry.admin.TopologyAdmin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code trimfan score}: one call of {@code POST /v1/score}. The root validates the request. */
@Command(name = "score", description = "Score or rank one user's candidates on a running cluster.")
public final class ScoreCommand implements Runnable {
    /** Added to the deadline, because the call also connects and loads classes. */
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);

    private static final class RankingOptions {
        @Option(
                names = "--weights",
                required = true,
                split = ",",
                paramLabel = "MODEL[.OUTPUT]=WEIGHT",
                description = "Rank the candidates by this weighted sum of the models' scores.")
        private Map<String, Double> weights = Map.of();

        @Option(names = "--top-k", paramLabel = "N", description = "Print the best N candidates. Default: all.")
        private @Nullable Long topK;

        @Option(
                names = "--optional-models",
                split = ",",
                paramLabel = "MODEL",
                description = "Rank without these models if they have no scores.")
        private String[] optionalModels = {};
    }

    @Option(names = "--user", required = true, paramLabel = "ID", description = "The user's ID.")
    private long userId;

    @Option(names = "--candidates", required = true, split = ",", paramLabel = "ID", description = "The candidates.")
    private long[] candidateIds = {};

    @Option(
            names = "--features",
            paramLabel = "JSON",
            description = "Inline values, such as '{\"hour_of_day\":13,\"author_affinity\":[0.9,0.1]}'.")
    private String features = "{}";

    @Option(names = "--models", split = ",", paramLabel = "MODEL", description = "The models to ask. Default: all.")
    private String[] models = {};

    @Option(
            names = "--outputs",
            split = ",",
            paramLabel = "MODEL.OUTPUT",
            description = "The outputs to print of the models that it names. Default: all.")
    private String[] outputs = {};

    @Option(names = "--deadline-ms", paramLabel = "N", description = "Default: 5000.")
    private int deadlineMillis = 5000;

    @ArgGroup(exclusive = false)
    private @Nullable RankingOptions ranking;

    @Mixin
    private ClusterOption cluster;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        AggregatedHttpResponse response = sendToAnyRoot(Json.toBytes(createRequest()));
        JsonNode document = Json.parse(response.content().array(), JsonNode.class, "the root's response");
        if (!response.status().isSuccess()) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "the root answered %s: %s",
                    response.status(),
                    document.at("/error/message").asText());
        }
        if (output.isJson()) {
            output.printLine("%s", response.contentUtf8());
        } else {
            new ResponsePrinter(output, candidateIds, document).printResponse();
        }
    }

    private ObjectNode createRequest() {
        ObjectNode request = Json.MAPPER
                .createObjectNode()
                .put("user_id", userId)
                .put("deadline_ms", deadlineMillis)
                .putPOJO("candidate_ids", candidateIds)
                .putPOJO("models", models)
                .set("features", Json.parse(features.getBytes(UTF_8), JsonNode.class, "--features"));
        if (outputs.length > 0) {
            request.putPOJO("outputs", outputs);
        }
        if (ranking != null) {
            request.putObject("ranking")
                    .put("top_k", ranking.topK)
                    .putPOJO("weights", ranking.weights)
                    .putPOJO("optional_models", ranking.optionalModels);
        }
        return request;
    }

    private AggregatedHttpResponse sendToAnyRoot(byte[] body) {
        List<String> errors = new ArrayList<>();
        Duration timeout = CONNECT_TIMEOUT.plusMillis(Math.max(0, deadlineMillis));
        try (RegistryClient registry = cluster.connectRegistry();
                RootClient client = new RootClient(cluster.loadCredentials(), timeout)) {
            for (RootRecord root : new TopologyAdmin(registry).listRoots()) {
                try {
                    return client.sendPost(root, "/v1/score", body).join();
                } catch (CompletionException e) {
                    errors.add(root.rootId() + ": " + Throwables.getRootCause(e));
                }
            }
        }
        throw new TrimfanException(
                Code.UNAVAILABLE, "none of the %d registered roots answered %s", errors.size(), errors);
    }
}
