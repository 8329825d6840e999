package io.trimfan.model.importer;

import static java.util.stream.Collectors.joining;

import io.trimfan.core.deployment.ImportOptions;
import java.util.List;

/**
 * A fact about training that affects scores and that the model file leaves in doubt.
 *
 * @param alternatives the options that resolve it, each with different scores
 * @param requiresDecision false if the catalog leaves one alternative, which applies without the user's decision
 */
public record Ambiguity(String description, List<ImportOptions> alternatives, boolean requiresDecision) {
    public static final int MAX_REPORTED_ALTERNATIVES = 4;

    Ambiguity(String description, List<ImportOptions> alternatives) {
        this(description, alternatives, true);
    }

    @Override
    public String toString() {
        return "%s. Pass %s%s"
                .formatted(
                        description,
                        alternatives.stream()
                                .limit(MAX_REPORTED_ALTERNATIVES)
                                .map("%.300s"::formatted)
                                .collect(joining(" or ")),
                        alternatives.size() > MAX_REPORTED_ALTERNATIVES ? " or another alternative" : "");
    }
}
