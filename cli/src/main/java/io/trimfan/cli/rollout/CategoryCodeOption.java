package io.trimfan.cli.rollout;

import io.trimfan.registry.admin.VersionCheck;
import java.util.HashSet;
import java.util.Set;
import picocli.CommandLine.Option;

/** The mixin of a command that can put a version into use. It is apart from {@code --force}, which is routine. */
final class CategoryCodeOption {
    @Option(
            names = "--allow-category-mismatch",
            split = ",",
            paramLabel = "FEATURE",
            description = "Accept that live or rollback versions read this feature's category codes differently, so"
                    + " that some of them score wrongly.")
    private Set<String> exemptFeatures = new HashSet<>();

    VersionCheck createCheck() {
        return new CategoryCodeCheck(exemptFeatures);
    }
}
