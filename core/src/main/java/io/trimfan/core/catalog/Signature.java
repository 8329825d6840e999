package io.trimfan.core.catalog;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.Joiner;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A set of features with their full definitions, in canonical order. It determines a payload's layout, so two
 * processes that agree on the ID agree on every byte. The ID is always computed, never read from input.
 */
public final class Signature {
    private final List<Feature> features;
    private final Map<String, Integer> indexByName = new HashMap<>();
    private final Set<Scope> scopes = EnumSet.noneOf(Scope.class);
    private final Map<Scope, List<String>> groupNamesByScope = new EnumMap<>(Scope.class);
    private final SignatureId id;

    private Signature(List<Feature> features) {
        this.features = features;
        for (Feature feature : features) {
            scopes.add(feature.scope());
            if (indexByName.put(feature.name(), indexByName.size()) != null) {
                throw invalidArgument("feature '%s' has two different definitions", feature.name());
            }
        }
        for (Scope scope : scopes) {
            groupNamesByScope.put(
                    scope,
                    features.stream()
                            .filter(feature -> feature.scope() == scope)
                            .map(Feature::group)
                            .distinct()
                            .toList());
        }
        id = computeId(features);
    }

    /** Returns the signature of {@code features}, whose order and repetitions do not matter. */
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static Signature of(Collection<Feature> features) {
        return new Signature(
                features.stream().distinct().sorted(Feature.CANONICAL_ORDER).toList());
    }

    public SignatureId getId() {
        return id;
    }

    @JsonValue
    public List<Feature> getFeatures() {
        return features;
    }

    public boolean readsScope(Scope scope) {
        return scopes.contains(scope);
    }

    public List<Feature> getFeaturesExcept(Scope scope) {
        return features.stream().filter(feature -> feature.scope() != scope).toList();
    }

    /** Returns the names of the groups of {@code scope} that this signature reads, in canonical order. */
    public List<String> getGroupNames(Scope scope) {
        return groupNamesByScope.getOrDefault(scope, List.of());
    }

    /** Returns a new list of this signature's part of each group, in canonical order. */
    public List<FeatureGroup> getGroups() {
        return features.stream()
                .collect(groupingBy(feature -> feature.scope() + "/" + feature.group(), LinkedHashMap::new, toList()))
                .values()
                .stream()
                .map(members -> new FeatureGroup(
                        members.getFirst().scope(), members.getFirst().group(), members))
                .toList();
    }

    /** Returns the index of the named feature in {@link #getFeatures}, or -1. */
    public int indexOf(String featureName) {
        return indexByName.getOrDefault(featureName, -1);
    }

    public @Nullable Feature findFeature(String featureName) {
        int index = indexOf(featureName);
        return index < 0 ? null : features.get(index);
    }

    /** Whether every feature of {@code other} is here with an equal definition. */
    public boolean containsAll(Signature other) {
        return other.features.stream().allMatch(feature -> feature.equals(findFeature(feature.name())));
    }

    // One line per feature with tab-separated fields. Names hold no control characters, so the text is unambiguous.
    private static SignatureId computeId(List<Feature> features) {
        Hasher hasher = Hashing.sha256().newHasher();
        for (Feature feature : features) {
            String line = Joiner.on('\t')
                    .join(
                            feature.name(),
                            feature.scope(),
                            feature.type(),
                            feature.dimension(),
                            feature.list(),
                            feature.nullable(),
                            feature.group());
            hasher.putString(line + '\n', UTF_8);
        }
        ByteBuffer digest = ByteBuffer.wrap(hasher.hash().asBytes());
        return new SignatureId(digest.getLong(), digest.getLong());
    }

    public List<String> listNamesNotIn(Signature other) {
        return getFeatures().stream()
                .map(Feature::name)
                .filter(name -> other.indexOf(name) < 0)
                .toList();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other || (other instanceof Signature signature && id.equals(signature.id));
    }

    @Override
    public int hashCode() {
        return id.hashCode();
    }

    @Override
    public String toString() {
        return "%s (%d features)".formatted(id, features.size());
    }
}
