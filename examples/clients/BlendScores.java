import io.grpc.TlsChannelCredentials;
import io.trimfan.api.v1.FeatureColumn;
import io.trimfan.api.v1.MissingPartition;
import io.trimfan.api.v1.PartitionResult;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.client.ScoringClient;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;

/**
 * Ranks candidates by a weighted mean of several models' scores. Each argument is a HOST:PORT of roots. Set
 * TRIMFAN_TOKEN if the roots have credentials, and TRIMFAN_CA_CERTIFICATE if they have TLS.
 */
final class BlendScores {
    private static final Map<String, Double> MODEL_WEIGHTS = Map.of("click", 0.75, "share", 0.25);
    // Generous, because the first call also connects. A feed service would use 120 ms on a warm client.
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private record RankedCandidate(long id, double score) {}

    static void main(String[] arguments) throws IOException {
        if (arguments.length == 0) {
            throw new IllegalArgumentException("expected at least one HOST:PORT");
        }
        ScoreRequest request = ScoreRequest.newBuilder()
                .setUserId(42)
                .addAllCandidateIds(List.of(17L, 18L, 99L))
                .setDeadlineMs(Math.toIntExact(TIMEOUT.toMillis()))
                .addAllModels(MODEL_WEIGHTS.keySet())
                .putFeatures("hour_of_day", FeatureColumn.newBuilder().addInts(13).build())
                .putFeatures(
                        "author_affinity",
                        FeatureColumn.newBuilder().addAllFloats(List.of(0.9f, 0.1f, 0.5f)).build())
                .build();
        try (ScoringClient client = createClient(List.of(arguments))) {
            printRanking(request, client.score(request).join());
        }
    }

    private static ScoringClient createClient(List<String> targets) throws IOException {
        ScoringClient.Builder builder = ScoringClient.builder(targets);
        String caCertificate = System.getenv("TRIMFAN_CA_CERTIFICATE");
        if (caCertificate != null) {
            builder.credentials(TlsChannelCredentials.newBuilder().trustManager(new File(caCertificate)).build());
        }
        String token = System.getenv("TRIMFAN_TOKEN");
        if (token != null) {
            builder.token(token);
        }
        return builder.build();
    }

    private static void printRanking(ScoreRequest request, ScoreResponse response) {
        for (MissingPartition missing : response.getMissingPartitionsList()) {
            System.err.printf("partition %s is missing: %s%n", missing.getPartition(), missing.getReason());
        }
        List<RankedCandidate> ranking = new ArrayList<>();
        for (int index = 0; index < request.getCandidateIdsCount(); index++) {
            long id = request.getCandidateIds(index);
            blendScores(response, index)
                    .ifPresentOrElse(
                            score -> ranking.add(new RankedCandidate(id, score)),
                            () -> System.err.println("no model scored candidate " + id));
        }
        ranking.sort(Comparator.comparingDouble(RankedCandidate::score).reversed());
        ranking.forEach(candidate -> System.out.printf(Locale.ROOT, "%d %.4f%n", candidate.id(), candidate.score()));
    }

    /** Returns the weighted mean over the models that scored the candidate at {@code index}, if any did. */
    private static OptionalDouble blendScores(ScoreResponse response, int index) {
        // A model counts once, however many of its partitions answered. NaN means unscored.
        Map<String, Float> scoreByModel = new HashMap<>();
        for (PartitionResult result : response.getResultsList()) {
            if (!Float.isNaN(result.getScores(index))) {
                scoreByModel.put(result.getModel(), result.getScores(index));
            }
        }
        double weightedSum = 0;
        double totalWeight = 0;
        for (Map.Entry<String, Float> entry : scoreByModel.entrySet()) {
            weightedSum += MODEL_WEIGHTS.get(entry.getKey()) * entry.getValue();
            totalWeight += MODEL_WEIGHTS.get(entry.getKey());
        }
        return scoreByModel.isEmpty() ? OptionalDouble.empty() : OptionalDouble.of(weightedSum / totalWeight);
    }
}
