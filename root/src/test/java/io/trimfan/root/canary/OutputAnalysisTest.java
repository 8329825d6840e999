package io.trimfan.root.canary;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.trimfan.core.Json;
import io.trimfan.core.canary.Analysis;
import io.trimfan.core.canary.CanaryReport;
import io.trimfan.core.canary.Check;
import io.trimfan.core.canary.Verdict;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.Canary;
import io.trimfan.core.deployment.ChangeRequest;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.root.scoring.PartitionResult;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Analyzes shadows of models with several outputs, from a root's observations to the verdict. */
class OutputAnalysisTest {
    private static final List<String> CLASSES =
            IntStream.range(0, 12).mapToObj(index -> "class." + index).toList();

    @Test
    void oneShiftedOutputFailsByName() {
        Analysis analysis = analyzeShadow(
                scores -> createResult("1", Maps.toMap(CLASSES, _ -> scores)),
                scores -> createResult(
                        "2",
                        Maps.toMap(
                                CLASSES,
                                name -> name.equals("class.11") ? mapScores(scores, score -> score + 0.5f) : scores)));

        assertThat(analysis.verdict()).isEqualTo(Verdict.FAIL);
        assertThat(analysis.reasons()).singleElement().asString().startsWith("score_distance of class.11 is");
    }

    @Test
    void outputsArePairedByNameAndAnAddedOneIsNotChecked() {
        Analysis analysis = analyzeShadow(
                scores -> createResult("1", Maps.toMap(List.of("click", "hide"), name -> selectScores(name, scores))),
                scores -> createResult(
                        "2", Maps.toMap(List.of("hide", "like", "click"), name -> selectScores(name, scores))));

        assertThat(analysis.verdict()).isEqualTo(Verdict.PASS);
        assertThat(analysis.checks())
                .filteredOn(check -> check.name().equals("rank_correlation"))
                .map(Check::output)
                .containsExactly("click", "hide");
        assertThat(analysis.canary().outputs().keySet()).containsExactly("hide", "like", "click");
        assertThat(analysis.pairCount()).isEqualTo(analysis.canary().requestCount());
    }

    @Test
    void versionsWithoutACommonOutputDoNotPass() {
        Analysis analysis = analyzeShadow(
                scores -> new PartitionResult("p0", "feed", "1", Signature.of(List.of()), "p0-0", scores, List.of()),
                scores -> createResult("2", Map.of("click", scores, "like", scores)));

        assertThat(analysis.verdict()).isEqualTo(Verdict.INCONCLUSIVE);
        assertThat(analysis.reasons()).containsExactly("score_distance has no observations");
        assertThat(analysis.pairCount()).isZero();
    }

    private static Analysis analyzeShadow(
            Function<float[], PartitionResult> stable, Function<float[], PartitionResult> canary) {
        ChangeRequest change = ChangeRequest.of("test", "");
        RunningCanaries canaries = new RunningCanaries();
        canaries.updateDeployments(List.of(Deployment.of("feed", "1", 1, change)
                .startCanary(Canary.selectUsers("2", 100, Canary.Mode.SHADOW), change)));
        Random random = new Random(1);
        for (int userId = 0; userId < 400; userId++) {
            float[] scores = mapScores(new float[20], _ -> random.nextFloat());
            CanaryAssignment assignment = requireNonNull(
                    canaries.assignRequest(userId, random.nextLong()).get("feed"));
            assignment.recordCall(new CallOutcome("1", stable.apply(scores), false, 1000, 1000));
            assignment.startShadow();
            assignment.recordCall(new CallOutcome("2", canary.apply(scores), false, 1000, 1000));
        }
        byte[] document = Json.toBytes(canaries.createReports().getFirst());
        return Analysis.of(Json.parse(document, CanaryReport.class, "the report"), Map.of());
    }

    private static float[] selectScores(String output, float[] scores) {
        return output.equals("click") ? scores : mapScores(scores, score -> -score);
    }

    private static float[] mapScores(float[] scores, UnaryOperator<Float> function) {
        float[] mapped = new float[scores.length];
        for (int index = 0; index < scores.length; index++) {
            mapped[index] = function.apply(scores[index]);
        }
        return mapped;
    }

    private static PartitionResult createResult(String version, Map<String, float[]> outputs) {
        return new PartitionResult("p0", "feed", version, Signature.of(List.of()), "p0-0", new float[0], List.of())
                .withOutputs(outputs);
    }
}
