package io.trimfan.cli.rollout;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.Deployment;
import io.trimfan.core.deployment.ModelArtifact;
import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.core.feature.ValueType;
import io.trimfan.model.importer.ModelImporter;
import io.trimfan.registry.admin.VersionCheck;
import io.trimfan.registry.storage.RecordReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Refuses a version that reads a stored category code as another category than a live or rollback version of any model
 * does. The store holds one code for all of them, so one would score wrongly. Appending to a list changes no code.
 *
 * <p>The lists come from the artifacts, which covers the versions of every release.
 */
final class CategoryCodeCheck implements VersionCheck {
    private final Set<String> exemptFeatures;
    private final Map<ModelVersion, SetMultimap<String, List<String>>> listsByVersion = new HashMap<>();

    CategoryCodeCheck(Set<String> exemptFeatures) {
        this.exemptFeatures = exemptFeatures;
    }

    @Override
    public void checkVersion(RecordReader reader, ModelVersion proposed) {
        SetMultimap<String, List<String>> proposedLists = getLists(reader, proposed);
        if (proposedLists.isEmpty()) {
            return;
        }
        for (Deployment deployment : reader.listDeployments()) {
            for (String version : deployment.listVersionsInUse()) {
                ModelVersion other = new ModelVersion(deployment.model(), version);
                Signature signature = reader.getSignature(other.model(), other.version());
                for (String column : proposedLists.keySet()) {
                    if (readsCodes(signature, column)) {
                        checkLists(
                                column,
                                proposed,
                                proposedLists.get(column),
                                other,
                                getLists(reader, other).get(column));
                    }
                }
            }
        }
    }

    private static void checkLists(
            String column,
            ModelVersion proposed,
            Set<List<String>> proposedLists,
            ModelVersion other,
            Set<List<String>> otherLists) {
        // A column has several lists if the file does not show which is its own. Those of one version must all recur.
        List<String> proposedList = findDisagreeingList(proposedLists, otherLists);
        List<String> otherList = findDisagreeingList(otherLists, proposedLists);
        if (proposedList.isEmpty() || otherList.isEmpty()) {
            return;
        }
        int code = findChangedCode(proposedList, otherList);
        throw new TrimfanException(
                Code.FAILED_PRECONDITION,
                "feature '%s' holds category codes, and code %d is '%.100s' in version '%s' of model '%s' but '%.100s' in"
                        + " version '%s' of model '%s', which is live or a rollback target. Store the categories in a"
                        + " string feature, or retrain with new categories at the end of the list. To accept wrong"
                        + " scores from one of the two, pass --allow-category-mismatch=%s",
                column,
                code,
                proposedList.get(code),
                proposed.version(),
                proposed.model(),
                otherList.get(code),
                other.version(),
                other.model(),
                column);
    }

    /** Returns the first of {@code lists} that agrees with none of {@code otherLists}, or an empty list. */
    private static List<String> findDisagreeingList(Set<List<String>> lists, Set<List<String>> otherLists) {
        return lists.stream()
                .filter(list -> otherLists.stream().allMatch(otherList -> findChangedCode(list, otherList) >= 0))
                .findFirst()
                .orElse(List.of());
    }

    /** Returns -1 if one list is a prefix of the other. */
    private static int findChangedCode(List<String> list, List<String> otherList) {
        for (int code = 0; code < Math.min(list.size(), otherList.size()); code++) {
            if (!list.get(code).equals(otherList.get(code))) {
                return code;
            }
        }
        return -1;
    }

    private SetMultimap<String, List<String>> getLists(RecordReader reader, ModelVersion version) {
        return listsByVersion.computeIfAbsent(version, _ -> {
            ModelArtifact artifact = reader.getArtifact(version.model(), version.version());
            return ImmutableSetMultimap.copyOf(Multimaps.filterKeys(
                    ModelImporter.readStringCategories(artifact.content()),
                    column -> !exemptFeatures.contains(column) && readsCodes(artifact.signature(), column)));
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
