package io.trimfan.cli.rollout;

import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.catalog.SignatureId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a new version's signature differs from the stable version's.
 *
 * @param requiredBytes only in a dry run
 */
public record SignatureDiff(
        SignatureId signatureId,
        List<String> addedFeatures,
        List<String> removedFeatures,
        @Nullable SizeChange requiredBytes) {
    private static final int MAX_PRINTED_FEATURE_COUNT = 50;

    /** Estimates of a leaf's required bytes: a part that is sent once per request, and a part per candidate. */
    public record SizeChange(
            double perRequestBefore, double perRequestAfter, double perCandidateBefore, double perCandidateAfter) {}

    static SignatureDiff of(Signature before, Signature after, @Nullable StoreSample sample) {
        SizeChange sizeChange = sample == null
                ? null
                : new SizeChange(
                        sample.estimateSize(before, false),
                        sample.estimateSize(after, false),
                        sample.estimateSize(before, true),
                        sample.estimateSize(after, true));
        return new SignatureDiff(after.getId(), after.listNamesNotIn(before), before.listNamesNotIn(after), sizeChange);
    }

    void printText(OutputOption output) {
        output.printLine(
                "Signature %s: %d %s added, %d removed",
                signatureId,
                addedFeatures.size(),
                addedFeatures.size() == 1 ? "feature" : "features",
                removedFeatures.size());
        printFeatures(output, '+', addedFeatures);
        printFeatures(output, '-', removedFeatures);
        if (requiredBytes != null) {
            printSize(output, "candidate", requiredBytes.perCandidateBefore(), requiredBytes.perCandidateAfter());
            printSize(
                    output,
                    "request, for the user and context",
                    requiredBytes.perRequestBefore(),
                    requiredBytes.perRequestAfter());
        }
    }

    private static void printFeatures(OutputOption output, char sign, List<String> names) {
        names.stream().limit(MAX_PRINTED_FEATURE_COUNT).forEach(name -> output.printLine("  %c %s", sign, name));
        if (names.size() > MAX_PRINTED_FEATURE_COUNT) {
            output.printLine("  %c %d more; --json lists all", sign, names.size() - MAX_PRINTED_FEATURE_COUNT);
        }
    }

    private static void printSize(OutputOption output, String unit, double before, double after) {
        output.printLine("Estimated bytes per %s: %.1f -> %.1f (%+.1f)", unit, before, after, after - before);
    }
}
