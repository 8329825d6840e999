import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.MetadataUtils;
import io.trimfan.api.v1.FeatureColumn;
import io.trimfan.api.v1.MissingPartition;
import io.trimfan.api.v1.PartitionResult;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.api.v1.ScoreResponse;
import io.trimfan.api.v1.ScoringGrpc;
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
 * Ranks candidates by a weighted mean of several models' scores. The argument is a root's HOST:PORT. Set TRIMFAN_TOKEN
 * if the root has credentials, and TRIMFAN_CA_CERTIFICATE if it has TLS.
 */
final class BlendScores {
    private static final Map<String, Double> MODEL_WEIGHTS = Map.of("click", 0.75, "share", 0.25);
    // Generous, because the first call also connects. A feed service would use 120 ms on a warm channel.
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private record RankedCandidate(long id, double score) {}

    static void main(String[] arguments) throws IOException {
        if (arguments.length != 1) {
            throw new IllegalArgumentException("expected one argument: HOST:PORT");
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
        ManagedChannel channel = openChannel(arguments[0]);
        try {
            printRanking(request, ScoringGrpc.newBlockingStub(channel).withDeadlineAfter(TIMEOUT).score(request));
        } finally {
            channel.shutdownNow();
        }
    }

    private static ManagedChannel openChannel(String target) throws IOException {
        String caCertificate = System.getenv("TRIMFAN_CA_CERTIFICATE");
        ChannelCredentials credentials = caCertificate == null
                ? InsecureChannelCredentials.create()
                : TlsChannelCredentials.newBuilder().trustManager(new File(caCertificate)).build();
        Metadata headers = new Metadata();
        String token = System.getenv("TRIMFAN_TOKEN");
        if (token != null) {
            headers.put(Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
        }
        return Grpc.newChannelBuilder(target, credentials)
                .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
                .build();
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
