package io.trimfan.cli.rollout;

import com.google.common.collect.Sets;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.ModelArtifact;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.core.feature.ValueType;
import io.trimfan.model.importer.ModelImporter;
import io.trimfan.model.importer.StringCategories;
import io.trimfan.model.importer.StringCategories.Conflict;
import io.trimfan.registry.admin.VersionCheck;
import io.trimfan.registry.storage.RecordReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a version that reads a stored category code as another category than a live or rollback version of any model
 * does. The store holds one code for all of them, so one would score wrongly. Appending to a list changes no code.
 *
 * <p>The lists come from the artifacts, which covers the versions of every release.
 */
final class CategoryCodeCheck implements VersionCheck {
    private final Set<String> exemptFeatures;
    private final Map<ModelVersion, StringCategories> listsByVersion = new HashMap<>();

    CategoryCodeCheck(Set<String> exemptFeatures) {
        this.exemptFeatures = exemptFeatures;
    }

    @Override
    public void checkVersion(RecordReader reader, ModelVersion proposed) {
        StringCategories proposedLists = getLists(reader, proposed);
        Signature proposedSignature = reader.getSignature(proposed.model(), proposed.version());
        List<String> columns =
                Sets.union(
                                proposedLists.possibleLists().keySet(),
                                proposedLists.integerLists().keySet())
                        .stream()
                        .filter(column -> !exemptFeatures.contains(column) && readsCodes(proposedSignature, column))
                        .toList();
        if (columns.isEmpty()) {
            return;
        }
        for (Deployment deployment : reader.listDeployments()) {
            for (String version : deployment.listVersionsInUse()) {
                ModelVersion other = new ModelVersion(deployment.model(), version);
                Signature signature = reader.getSignature(other.model(), other.version());
                for (String column : columns) {
                    if (readsCodes(signature, column)) {
                        checkLists(
                                column, proposed, other, proposedLists.findConflict(column, getLists(reader, other)));
                    }
                }
            }
        }
    }

    private static void checkLists(
            String column, ModelVersion proposed, ModelVersion other, @Nullable Conflict conflict) {
        if (conflict == null) {
            return;
        }
        int code = conflict.code();
        if (code < 0) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION,
                    "version '%s' of model '%s' and version '%s' of model '%s', which is live or a rollback target, differ in"
                            + " --stored-categories or in the type of their categories:"
                            + " one reads feature '%s' as category codes and the other as values. To"
                            + " accept wrong scores from one of the two, pass --allow-category-mismatch=%s",
                    proposed.version(),
                    proposed.model(),
                    other.version(),
                    other.model(),
                    column,
                    column);
        }
        throw new TrimfanException(
                Code.FAILED_PRECONDITION,
                "feature '%s' holds category codes, and code %d is '%.100s' in version '%s' of model '%s' but '%.100s' in"
                        + " version '%s' of model '%s', which is live or a rollback target. Store the categories in a"
                        + " string feature, or retrain with new categories at the end of the list. If these are the categories"
                        + " of a LightGBM column that no tree reads, add it to the catalog as a string feature, or name it"
                        + " in --category-columns at publication. To accept wrong"
                        + " scores from one of the two, pass --allow-category-mismatch=%s",
                column,
                code,
                conflict.list().get(code),
                proposed.version(),
                proposed.model(),
                conflict.otherList().get(code),
                other.version(),
                other.model(),
                column);
    }

    private StringCategories getLists(RecordReader reader, ModelVersion version) {
        return listsByVersion.computeIfAbsent(version, _ -> {
            ModelArtifact artifact = reader.getArtifact(version.model(), version.version());
            return ModelImporter.readStringCategories(
                    artifact.content(), reader.getCatalog(), reader.getDecisions(version.model(), version.version()));
        });
    }

    // A column is a scalar, or else the element NAME.INDEX of a vector.
    private static boolean readsCodes(Signature signature, String column) {
        int index = signature.indexOf(column);
        if (index >= 0) {
            return signature.getFeatures().get(index).type() != ValueType.STRING;
        }
        return signature.indexOf(column.replaceFirst("\\.\\d+$", "")) >= 0;
    }
}
