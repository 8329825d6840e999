package io.trimfan.systemtest.promises;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.trimfan.systemtest.blackbox.Call;
import io.trimfan.systemtest.blackbox.JsonText;
import io.trimfan.systemtest.promises.History.Exchange;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A deliberate error in a recorded exchange. Every run must detect each one, which shows that the check can fail. */
record Mutation(String name, Promise promise, UnaryOperator<Exchange> change) {
    static final List<Mutation> ALL = List.of(
            ofResponse("one wrong bit", Promise.EXACT_SCORES, response -> {
                ArrayNode scores = response.withArray("/results/0/scores");
                if (scores.path(0).isNumber()) {
                    scores.set(0, Math.nextUp(scores.get(0).floatValue()));
                }
            }),
            ofResponse("another version with the same signature", Promise.EXACT_SCORES, response -> {
                if (response.at("/results/2/version").asText().equals("s3")) {
                    response.withObject("/results/2").put("version", "s1");
                }
            }),
            ofResponse("a score for an absent feature", Promise.NO_ABSENT_FEATURE, response -> {
                JsonNode unscored = response.withArray("/results/0/unscored").remove(0);
                if (unscored != null) {
                    response.withArray("/results/0/scores")
                            .set(unscored.required("index").asInt(), 0);
                }
            }),
            ofResponse(
                    "an unlisted missing partition",
                    Promise.NO_SILENT_PARTIAL,
                    response -> response.putArray("missing_partitions")),
            ofResponse(
                    "an unlisted unscored candidate",
                    Promise.NO_SILENT_PARTIAL,
                    response -> response.withArray("/results/0/unscored").removeAll()),
            new Mutation("the version of another user", Promise.ROLLOUT_AND_ROLLBACK, Mutation::replaceUser),
            new Mutation("a superseded row", Promise.FRESH_ROWS, Mutation::delayExchange),
            new Mutation("a version after its rollback", Promise.ROLLOUT_AND_ROLLBACK, Mutation::delayExchange));

    /** Whether the change turns one of the first {@code maxExchangeCount} exchanges with scores into a violation. */
    boolean isDetected(History history, int maxExchangeCount) {
        return history.exchanges().stream()
                .filter(exchange ->
                        exchange.call().isSuccessful() && exchange.call().body().contains("\"scores\""))
                .limit(maxExchangeCount)
                .anyMatch(exchange -> isViolated(history, change.apply(exchange)) && !isViolated(history, exchange));
    }

    private boolean isViolated(History history, Exchange exchange) {
        return ResponseCheck.checkExchange(history, exchange).violations().stream()
                .anyMatch(violation -> violation.promise() == promise);
    }

    private static Mutation ofResponse(String name, Promise promise, Consumer<ObjectNode> change) {
        return new Mutation(name, promise, exchange -> {
            ObjectNode response = (ObjectNode) JsonText.parse(exchange.call().body());
            change.accept(response);
            return replaceCall(exchange, 0, response.toString());
        });
    }

    private static Exchange replaceUser(Exchange exchange) {
        Request request = exchange.request();
        return new Exchange(
                exchange.phase(),
                new Request(
                        request.userId() + 1,
                        request.candidateIds(),
                        request.selector(),
                        request.expectedPartitions(),
                        request.inlineSeeds()),
                exchange.call());
    }

    private static Exchange delayExchange(Exchange exchange) {
        return replaceCall(exchange, SECONDS.toNanos(31), exchange.call().body());
    }

    private static Exchange replaceCall(Exchange exchange, long delayNanos, String body) {
        Call call = exchange.call();
        return new Exchange(
                exchange.phase(),
                exchange.request(),
                new Call(
                        call.root(),
                        call.startNanos() + delayNanos,
                        call.endNanos() + delayNanos,
                        call.status(),
                        body));
    }
}
