package io.trimfan.core.catalog;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toUnmodifiableMap;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Iterables;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every feature that a cluster knows. Immutable; {@link #merge} only ever adds whole groups. */
public final class Catalog {
    public static final Catalog EMPTY = of(List.of());

    private record Document(
            @Nullable List<Feature> features,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
            List<ColdStartRow.Document> coldStart,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
            Map<Scope, String> implicitGroups,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable
            List<GroupExpiry.Document> expiry) {}

    private final Signature unionSignature;
    private final List<FeatureGroup> groups;
    private final List<ColdStartRow> coldStartRows;

    /** For scopes with several groups; see {@link #findImplicitGroup}. */
    private final Map<Scope, String> implicitGroupNames;

    private final List<GroupExpiry> expiries;
    private final Set<String> retiredNames;

    private Catalog(
            Signature unionSignature,
            List<ColdStartRow> coldStartRows,
            Map<Scope, String> implicitGroupNames,
            List<GroupExpiry> expiries,
            Set<String> retiredNames) {
        this.implicitGroupNames = implicitGroupNames;
        this.coldStartRows = coldStartRows;
        this.unionSignature = unionSignature;
        this.expiries = expiries;
        this.retiredNames = retiredNames;
        groups = unionSignature.getGroups();
    }

    public static Catalog of(Collection<Feature> features) {
        return new Catalog(Signature.of(features), List.of(), Map.of(), List.of(), Set.of());
    }

    public static Catalog parse(byte[] json) {
        return EMPTY.parseAdditions(json);
    }

    /** Parses an argument of {@link #merge}. The file may refer to this catalog's groups without defining them again. */
    public Catalog parseAdditions(byte[] json) {
        Document document = Json.parse(json, Document.class, "catalog");
        List<Feature> features = new ArrayList<>(requireNonNullElse(document.features(), List.of()));
        if (features.contains(null) || document.equals(new Document(null, null, null, null))) {
            throw invalidArgument("catalog requires the key 'features' with an array of feature definitions");
        }
        Catalog defined = of(features);
        groups.stream()
                .filter(group -> defined.findGroup(group.scope(), group.name()) == null)
                .flatMap(group -> group.features().stream())
                .filter(feature -> defined.findFeature(feature.name()) == null)
                .forEach(features::add);
        Catalog catalog = of(features).withImplicitGroups(requireNonNullElse(document.implicitGroups(), Map.of()));
        List<ColdStartRow.Document> rows = requireNonNullElse(document.coldStart(), List.of());
        List<GroupExpiry.Document> entries = requireNonNullElse(document.expiry(), List.of());
        return catalog.withColdStartRows(rows.stream()
                        .map(row -> ColdStartRow.parse(row, catalog))
                        .toList())
                .withExpiries(entries.stream()
                        .map(entry -> GroupExpiry.parse(entry, catalog))
                        .toList());
    }

    /** Omits which features are retired, which the registry stores separately. */
    public byte[] toJson() {
        return Json.toBytes(new Document(
                getFeatures(),
                coldStartRows.stream().map(ColdStartRow::toDocument).toList(),
                implicitGroupNames,
                expiries.stream().map(GroupExpiry::toDocument).toList()));
    }

    /** Returns the features that no model may read, and that a write may therefore omit. */
    public Set<String> getRetiredNames() {
        return retiredNames;
    }

    public Catalog withRetiredNames(Collection<String> names) {
        return new Catalog(unionSignature, coldStartRows, implicitGroupNames, expiries, Set.copyOf(names));
    }

    /** Returns, by group name, the TTL of each of {@code writtenGroups} that expires. A null {@code ttlSeconds} selects the defaults. */
    public Map<String, Long> resolveTtls(List<FeatureGroup> writtenGroups, @Nullable Long ttlSeconds) {
        Stream<GroupExpiry> selected = ttlSeconds == null
                ? expiries.stream().filter(expiry -> writtenGroups.contains(expiry.group()))
                : writtenGroups.stream().map(group -> new GroupExpiry(group, ttlSeconds));
        return selected.filter(expiry -> expiry.ttlSeconds() > 0)
                .collect(toUnmodifiableMap(expiry -> expiry.group().name(), GroupExpiry::ttlSeconds));
    }

    /** A default may change, because it affects only later writes. */
    private Catalog withExpiries(List<GroupExpiry> changes) {
        Map<FeatureGroup, GroupExpiry> merged = new LinkedHashMap<>();
        Iterables.concat(expiries, changes).forEach(expiry -> merged.put(expiry.group(), expiry));
        return new Catalog(
                unionSignature, coldStartRows, implicitGroupNames, List.copyOf(merged.values()), retiredNames);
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

    /** Returns the groups that a write replaces. Empty {@code names} select the {@link #findImplicitGroup implicit group}. */
    public List<FeatureGroup> selectGroups(Scope scope, Collection<String> names) {
        List<FeatureGroup> scopeGroups = getGroups(scope);
        List<String> knownNames = scopeGroups.stream().map(FeatureGroup::name).toList();
        if (knownNames.isEmpty()) {
            throw invalidArgument(
                    "the catalog has no %s features; 'catalog infer' drafts them, and 'catalog apply' adds them",
                    scope);
        }
        if (names.isEmpty()) {
            FeatureGroup implicitGroup = findImplicitGroup(scope);
            if (implicitGroup == null) {
                throw invalidArgument(
                        "scope %s has the groups %s, so the groups to write must be named", scope, knownNames);
            }
            return List.of(implicitGroup);
        }
        for (String name : names) {
            if (!knownNames.contains(name)) {
                throw invalidArgument("%s group '%.300s' does not exist, expected one of %s", scope, name, knownNames);
            }
        }
        return scopeGroups.stream()
                .filter(group -> names.contains(group.name()))
                .toList();
    }

    /**
     * Returns the group of a write that names none: the scope's only group, also after others have joined it, so that
     * existing writers keep working. A write's features cannot show the group, since nulls may be omitted.
     */
    public @Nullable FeatureGroup findImplicitGroup(Scope scope) {
        String name = implicitGroupNames.get(scope);
        if (name != null) {
            return findGroup(scope, name);
        }
        List<FeatureGroup> scopeGroups = getGroups(scope);
        return scopeGroups.size() == 1 ? scopeGroups.getFirst() : null;
    }

    private Catalog withImplicitGroups(Map<Scope, String> names) {
        Map<Scope, String> retainedNames = new EnumMap<>(Scope.class);
        names.forEach((scope, name) -> {
            if (!scope.isStored() || findGroup(scope, name) == null) {
                throw invalidArgument(
                        "implicit_groups names the %s group '%.300s', expected a user or candidate group of the file",
                        scope, name);
            }
            if (getGroups(scope).size() > 1) {
                retainedNames.put(scope, name);
            }
        });
        return new Catalog(unionSignature, coldStartRows, retainedNames, expiries, retiredNames);
    }

    private Map<Scope, String> mergeImplicitGroups(Catalog additions) {
        Map<Scope, String> names = new HashMap<>(additions.implicitGroupNames);
        for (Scope scope : List.of(Scope.USER, Scope.CANDIDATE)) {
            FeatureGroup group = findImplicitGroup(scope);
            if (group != null
                    && !names.computeIfAbsent(scope, _ -> group.name()).equals(group.name())) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "the implicit %s group cannot change from '%s' to '%s'",
                        scope,
                        group.name(),
                        names.get(scope));
            }
        }
        return names;
    }

    public @Nullable FeatureGroup findGroup(Scope scope, String name) {
        return getGroups(scope).stream()
                .filter(group -> group.name().equals(name))
                .findFirst()
                .orElse(null);
    }

    public List<ColdStartRow> getColdStartRows() {
        return coldStartRows;
    }

    public boolean hasColdStartRow(FeatureGroup group) {
        return coldStartRows.stream().anyMatch(row -> row.group().equals(group));
    }

    /**
     * Returns this catalog plus {@code rows}. A group can gain a cold-start row but never change it, so a root with an
     * older catalog may list a candidate as unscored but never computes a different score.
     */
    public Catalog withColdStartRows(List<ColdStartRow> rows) {
        Map<FeatureGroup, ColdStartRow> merged = new LinkedHashMap<>();
        for (ColdStartRow row : Iterables.concat(coldStartRows, rows)) {
            FeatureGroup group = row.group();
            if (!groups.contains(group)) {
                throw invalidArgument("cold-start row names the unknown %s group '%s'", group.scope(), group.name());
            }
            if (!merged.computeIfAbsent(group, _ -> row).equals(row)) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "%s group '%s' already has a different cold-start row, which cannot change",
                        group.scope(),
                        group.name());
            }
        }
        return new Catalog(unionSignature, List.copyOf(merged.values()), implicitGroupNames, expiries, retiredNames);
    }

    /** Returns this catalog plus the new groups, cold-start rows and default TTLs of {@code additions}. Refuses any other change. */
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
        return of(merged)
                .withImplicitGroups(mergeImplicitGroups(additions))
                .withColdStartRows(coldStartRows)
                .withColdStartRows(additions.coldStartRows)
                .withExpiries(expiries)
                .withExpiries(additions.expiries)
                .withRetiredNames(retiredNames);
    }
}
