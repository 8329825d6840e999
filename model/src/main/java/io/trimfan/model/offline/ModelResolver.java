package io.trimfan.model.offline;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.deployment.ImportOptions;
import io.trimfan.core.deployment.ImportOptions.Zeros;
import io.trimfan.model.Model;
import io.trimfan.model.importer.Ambiguity;
import io.trimfan.model.importer.ModelFormat;
import io.trimfan.model.importer.ModelImporter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Imports a new model file. What the file leaves ambiguous must be decided by the user's options or by verification. */
public final class ModelResolver {
    /** Compares a model with the predictions of its training pipeline. */
    public interface Verifier {
        /** Returns the number of rows verified. Throws {@link Code#FAILED_PRECONDITION} if the scores differ. */
        int verifyModel(Model model) throws IOException;
    }

    /**
     * A model and how it was imported.
     *
     * @param decisions the options that the user or verification selected
     * @param importOptions the options that a leaf needs: the default if that gives an equal model
     */
    public record Resolution(Model model, ImportOptions decisions, ImportOptions importOptions, int verifiedRowCount) {}

    private final byte[] artifact;
    private final Catalog catalog;
    private final ImportOptions explicitOptions;
    private final ImportOptions impliedOptions;
    private final List<Ambiguity> ambiguities;

    public ModelResolver(byte[] artifact, Catalog catalog, ImportOptions explicitOptions) {
        this.artifact = artifact;
        this.catalog = catalog;
        this.explicitOptions = explicitOptions;
        List<Ambiguity> found = ModelImporter.listAmbiguities(artifact, catalog, explicitOptions);
        ambiguities = found.stream().filter(Ambiguity::requiresDecision).toList();
        impliedOptions = found.stream()
                .filter(ambiguity -> !ambiguity.requiresDecision())
                .map(ambiguity -> ambiguity.alternatives().getFirst())
                .reduce(ImportOptions.DEFAULT, ImportOptions::mergeWith);
    }

    /** Returns what the explicit options leave undecided. */
    public List<Ambiguity> getAmbiguities() {
        return ambiguities;
    }

    /** Returns the model with the defaults for what is undecided, which may score differently from its library. */
    public Model importTentatively() {
        return importModel(explicitOptions);
    }

    /** Throws unless the explicit options decide everything. */
    public Resolution resolveModel() {
        if (!ambiguities.isEmpty()) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "the model file is ambiguous: %s. With --verify, 'model publish' decides by itself",
                    describeAmbiguities());
        }
        return createResolution(explicitOptions, 0);
    }

    /** Returns the only combination of alternatives that {@code verifier} accepts. */
    public Resolution resolveModel(Verifier verifier) throws IOException {
        List<ImportOptions> candidates = List.of(explicitOptions);
        for (Ambiguity ambiguity : ambiguities) {
            candidates = candidates.stream()
                    .flatMap(candidate -> ambiguity.alternatives().stream().map(candidate::mergeWith))
                    .toList();
        }
        List<TrimfanException> failures = new ArrayList<>();
        Resolution resolution = verifyCandidates(candidates, verifier, failures);
        if (resolution == null
                && ModelFormat.detectFormat(artifact).isXgboost()
                && candidates.getFirst().zeros() == null) {
            // A data frame with missing=0 may leave no evidence in the file.
            List<ImportOptions> sparseCandidates = candidates.stream()
                    .map(candidate -> candidate.mergeWith(ImportOptions.of(Zeros.MISSING)))
                    .toList();
            resolution = verifyCandidates(sparseCandidates, verifier, new ArrayList<>());
        }
        if (resolution != null) {
            return resolution;
        }
        if (ambiguities.isEmpty()) {
            throw failures.getFirst();
        }
        StringBuilder causes = new StringBuilder();
        for (int i = 0; i < Math.min(failures.size(), Ambiguity.MAX_REPORTED_ALTERNATIVES); i++) {
            causes.append(
                    "%n  %s: %s".formatted(candidates.get(i), failures.get(i).getMessage()));
        }
        throw new TrimfanException(
                Code.FAILED_PRECONDITION, "the model file is ambiguous, and no alternative is verified:%s", causes);
    }

    private @Nullable Resolution verifyCandidates(
            List<ImportOptions> candidates, Verifier verifier, List<TrimfanException> failures) throws IOException {
        List<ImportOptions> verified = new ArrayList<>();
        Model firstModel = null;
        int rowCount = 0;
        for (ImportOptions candidate : candidates) {
            Model model = null;
            try {
                model = importModel(candidate);
                if (!model.equals(firstModel)) {
                    rowCount = verifier.verifyModel(model);
                    verified.add(candidate);
                    firstModel = requireNonNullElse(firstModel, model);
                }
            } catch (TrimfanException e) {
                // Rows that cannot be scored are no evidence against an alternative.
                if (model != null && e.getCode() != Code.FAILED_PRECONDITION) {
                    throw e;
                }
                failures.add(e);
            }
        }
        if (verified.size() > 1) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "the rows of --verify score the same with '%s' and with '%s'; add rows that differ, or decide: %s",
                    verified.get(0),
                    verified.get(1),
                    describeAmbiguities());
        }
        return verified.isEmpty() ? null : createResolution(verified.getFirst(), rowCount);
    }

    private Resolution createResolution(ImportOptions decisions, int verifiedRowCount) {
        Model model = importModel(decisions);
        ImportOptions options = decisions.mergeWith(impliedOptions);
        return options.equals(ImportOptions.DEFAULT) || equalsDefaultImport(model)
                ? new Resolution(model, decisions, ImportOptions.DEFAULT, verifiedRowCount)
                : new Resolution(model, options, options, verifiedRowCount);
    }

    private boolean equalsDefaultImport(Model model) {
        try {
            return model.equals(ModelImporter.importModel(artifact, catalog));
        } catch (TrimfanException _) {
            return false; // The default can assign a category list to a feature of another type.
        }
    }

    private Model importModel(ImportOptions decisions) {
        return ModelImporter.importModel(artifact, catalog, decisions.mergeWith(impliedOptions));
    }

    private String describeAmbiguities() {
        return ambiguities.stream().map(Ambiguity::toString).collect(joining(". Also, "));
    }
}
