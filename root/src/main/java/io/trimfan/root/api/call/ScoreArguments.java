package io.trimfan.root.api.call;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Comparators;
import io.trimfan.core.snapshot.InlineFeatures;
import io.trimfan.root.ranking.RankingSpec;
import io.trimfan.root.scoring.ScoreQuery;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A decoded scoring request. It holds the validation that both protocols share. */
@SuppressWarnings("ArrayRecordComponent") // Boxed IDs would cost an allocation per candidate.
public record ScoreArguments(
        long userId,
        long[] candidateIds,
        InlineFeatures features,
        long deadlineMillis,
        List<String> partitions,
        List<String> models,
        List<String> outputs,
        boolean debug,
        @Nullable RankingSpec ranking,
        @Nullable String clientRequestId) {
    public static final long DEFAULT_DEADLINE_MILLIS = ScoreQuery.DEFAULT_TIMEOUT.toMillis();

    public ScoreArguments {
        if (deadlineMillis < 1 || deadlineMillis > ApiLimits.MAX_DEADLINE_MILLIS) {
            throw invalidArgument("deadline_ms=%d, expected 1 to %d", deadlineMillis, ApiLimits.MAX_DEADLINE_MILLIS);
        }
        if (clientRequestId != null) {
            checkClientRequestId(clientRequestId);
        }
        if (!partitions.isEmpty() && !models.isEmpty()) {
            throw invalidArgument("the request has both 'partitions' and 'models', expected at most one of them");
        }
    }

    private static void checkClientRequestId(String id) {
        int length = id.codePointCount(0, id.length());
        if (length > ApiLimits.MAX_CLIENT_REQUEST_ID_LENGTH) {
            throw invalidArgument(
                    "client_request_id has %d characters, expected at most %d",
                    length, ApiLimits.MAX_CLIENT_REQUEST_ID_LENGTH);
        }
        if (!UTF_8.newEncoder().canEncode(id)) {
            throw invalidArgument("client_request_id has an unpaired surrogate, expected valid Unicode");
        }
    }

    /** Called before the inline features are checked against the count, which would give a less clear error. */
    public static void checkCandidateCount(int candidateCount) {
        if (candidateCount == 0) {
            throw invalidArgument("'candidate_ids' requires at least one ID");
        }
    }

    /** Returns the query, whose timeout is the shorter of the message's and {@code protocolTimeout}. */
    public ScoreQuery toQuery(@Nullable Duration protocolTimeout, boolean isLogged) {
        Duration timeout = Duration.ofMillis(deadlineMillis);
        if (protocolTimeout != null) {
            timeout = Comparators.min(timeout, protocolTimeout);
        }
        List<String> requiredModels = ranking == null ? List.of() : ranking.listRequiredKeys();
        return new ScoreQuery(
                userId, candidateIds, features, timeout, partitions, models, requiredModels, debug || isLogged);
    }
}
