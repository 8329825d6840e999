package io.trimfan.core.catalog;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Every feature that a cluster knows. Immutable; {@link #merge} only ever adds whole groups. */
public final class Catalog {
    public static final Catalog EMPTY = of(List.of());

    private record Document(@Nullable List<Feature> features) {}

    private final Signature unionSignature;
    private final List<FeatureGroup> groups;

    private Catalog(Signature unionSignature) {
        this.unionSignature = unionSignature;
        groups = unionSignature.getFeatures().stream()
                .collect(groupingBy(feature -> feature.scope() + "/" + feature.group(), LinkedHashMap::new, toList()))
                .values()
                .stream()
                .map(members -> new FeatureGroup(
                        members.getFirst().scope(), members.getFirst().group(), members))
                .toList();
    }

    public static Catalog of(Collection<Feature> features) {
        return new Catalog(Signature.of(features));
    }

    public static Catalog parse(byte[] json) {
        List<Feature> features = Json.parse(json, Document.class, "catalog").features();
        if (features == null || features.contains(null)) {
            throw invalidArgument("catalog requires the key 'features' with an array of feature definitions");
        }
        return of(features);
    }

    public byte[] toJson() {
        return Json.toBytes(new Document(getFeatures()));
    }

    /** Returns the signature of an untrimmed payload. */
    public Signature getUnionSignature() {
        return unionSignature;
    }

    public List<Feature> getFeatures() {
        return unionSignature.getFeatures();
    }

    public @Nullable Feature findFeature(String name) {
        return unionSignature.findFeature(name);
    }

    public List<FeatureGroup> getGroups() {
        return groups;
    }

    public List<FeatureGroup> getGroups(Scope scope) {
        return groups.stream().filter(group -> group.scope() == scope).toList();
    }

    public @Nullable FeatureGroup findGroup(Scope scope, String name) {
        return getGroups(scope).stream()
                .filter(group -> group.name().equals(name))
                .findFirst()
                .orElse(null);
    }

    /** Returns this catalog plus the new groups of {@code additions}. Refuses any change to an existing group. */
    public Catalog merge(Catalog additions) {
        List<Feature> merged = new ArrayList<>(getFeatures());
        for (Feature feature : additions.getFeatures()) {
            Feature existing = findFeature(feature.name());
            if (existing != null && !existing.equals(feature)) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "feature '%s' cannot change from %s to %s; add it under a new name",
                        feature.name(),
                        existing,
                        feature);
            }
            if (existing == null && findGroup(feature.scope(), feature.group()) != null) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "feature '%s' cannot join the existing %s group '%s'; add it in a new group",
                        feature.name(),
                        feature.scope(),
                        feature.group());
            }
            merged.add(feature);
        }
        for (FeatureGroup group : additions.groups) {
            FeatureGroup existing = findGroup(group.scope(), group.name());
            if (existing != null && !existing.equals(group)) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "%s group '%s' has %d features and cannot shrink to %d",
                        group.scope(),
                        group.name(),
                        existing.features().size(),
                        group.features().size());
            }
        }
        return of(merged);
    }
}
