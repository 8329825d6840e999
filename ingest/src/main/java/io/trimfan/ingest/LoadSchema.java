package io.trimfan.ingest;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static io.trimfan.ingest.file.ColumnResolver.normalizeName;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.ingest.EventOptions.Operation;
import io.trimfan.ingest.file.ColumnResolver;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The groups that a load writes, and the columns that supply them. Slot 0 is the entity ID; the features follow in
 * group order, and then the event time if the load has such a column. Thread-safe.
 */
final class LoadSchema implements ColumnResolver {
    static final int ID_SLOT = 0;
    private static final int NO_SLOT = Integer.MIN_VALUE;
    private static final int MAX_REPORTED_NAMES = 20;

    private record FeatureSlot(Feature feature, GroupLayout layout) {}

    private final Catalog catalog;
    private final List<FeatureSlot> featureSlots = new ArrayList<>();
    private final LoadOptions options;
    private final List<GroupLayout> layouts;
    private final Map<String, Long> ttlSecondsByGroup;
    private final int eventTimeSlot;
    private final List<String> slotNames = new ArrayList<>();
    private final Map<String, Integer> slotsByName = new HashMap<>();
    private final ListMultimap<String, String> namesByNormalizedName = ArrayListMultimap.create();
    private final Set<String> ignoredColumns = ConcurrentHashMap.newKeySet();

    LoadSchema(Catalog catalog, LoadOptions options) {
        this.catalog = catalog;
        this.options = options;
        List<FeatureGroup> groups = selectGroups(catalog, options);
        layouts = groups.stream().map(GroupLayout::of).toList();
        ttlSecondsByGroup = catalog.resolveTtls(groups, options.events().ttlSeconds());
        String idColumn = options.readOptions().idColumn();
        slotNames.add(idColumn);
        for (GroupLayout layout : layouts) {
            for (Feature feature : layout.getFeatures()) {
                slotNames.add(feature.name());
                featureSlots.add(new FeatureSlot(feature, layout));
            }
        }
        for (String name : slotNames) {
            if (slotsByName.put(name, slotsByName.size()) != null) {
                throw invalidArgument("the ID column '%s' is also a feature of the loaded groups", name);
            }
        }
        namesByNormalizedName.put(normalizeName(idColumn), idColumn);
        String timeColumn = options.events().timeColumn();
        eventTimeSlot = timeColumn == null ? NO_SLOT : slotNames.size();
        if (timeColumn != null) {
            if (slotsByName.put(timeColumn, eventTimeSlot) != null) {
                throw invalidArgument(
                        "the event time column '%s' is also the ID or a loaded feature; copy it under another name",
                        timeColumn);
            }
            slotNames.add(timeColumn);
            namesByNormalizedName.put(normalizeName(timeColumn), timeColumn);
        }
        catalog.getFeatures()
                .forEach(feature -> namesByNormalizedName.put(normalizeName(feature.name()), feature.name()));
    }

    private static List<FeatureGroup> selectGroups(Catalog catalog, LoadOptions options) {
        Operation operation = options.events().operation();
        if (operation == Operation.DELETE) {
            return List.of();
        }
        return operation == Operation.UPDATE && options.groupNames().isEmpty()
                ? catalog.getGroups(options.scope())
                : catalog.selectGroups(options.scope(), options.groupNames());
    }

    boolean isFeature(int slot) {
        return slot > ID_SLOT && slot != eventTimeSlot;
    }

    Feature getFeature(int slot) {
        return featureSlots.get(slot - 1).feature();
    }

    GroupLayout getLayout(int slot) {
        return featureSlots.get(slot - 1).layout();
    }

    EventOptions getEventOptions() {
        return options.events();
    }

    Map<String, Long> getTtlSecondsByGroup() {
        return ttlSecondsByGroup;
    }

    @Override
    public boolean isEventTime(int slot) {
        return slot == eventTimeSlot;
    }

    private boolean requiresColumn(int slot) {
        return !isFeature(slot)
                || (options.events().operation() == Operation.WRITE
                        && !getRetiredNames().contains(slotNames.get(slot)));
    }

    List<GroupLayout> getLayouts() {
        return layouts;
    }

    Set<String> getRetiredNames() {
        return catalog.getRetiredNames();
    }

    List<String> getSlotNames() {
        return slotNames;
    }

    /** Returns the feature of the load's scope that a key names, in any group. */
    @Nullable
    Feature findFeature(String key) {
        Feature feature = catalog.findFeature(resolveName(key));
        return feature != null && feature.scope() == options.scope() ? feature : null;
    }

    /** Returns the first few names of columns that were not read. */
    List<String> getIgnoredColumns() {
        return ignoredColumns.stream().sorted().toList();
    }

    @Override
    public int[] resolveHeader(List<String> names) {
        // A column with the exact name takes precedence over one that only resembles it, such as ID beside id.
        Set<String> exactNames = Set.copyOf(names);
        Map<Integer, String> namesBySlot = new HashMap<>();
        int[] slots = new int[names.size()];
        for (int index = 0; index < slots.length; index++) {
            String name = names.get(index);
            String resolvedName = resolveName(name);
            slots[index] = findSlot(exactNames.contains(resolvedName) ? name : resolvedName);
            String earlierName = namesBySlot.put(slots[index], name);
            if (slots[index] != IGNORED && earlierName != null) {
                throw invalidArgument("columns '%s' and '%s' both supply '%s'", earlierName, name, resolvedName);
            }
        }
        List<String> missingNames = IntStream.range(0, slotNames.size())
                .filter(slot -> !namesBySlot.containsKey(slot) && requiresColumn(slot))
                .mapToObj(slotNames::get)
                .toList();
        if (!missingNames.isEmpty()) {
            throw invalidArgument(
                    "%d of %d required columns are missing: %s",
                    missingNames.size(),
                    slotNames.size(),
                    missingNames.stream().limit(MAX_REPORTED_NAMES).toList());
        }
        return slots;
    }

    // An unknown key is an error by default: were it a misspelled nullable feature, that feature would become null.
    @Override
    public int resolveKey(String name) {
        Integer slot = slotsByName.get(name);
        if (slot != null) {
            return slot;
        }
        String resolvedName = resolveName(name);
        Feature feature = findFeature(name);
        boolean isKnown = slotsByName.containsKey(resolvedName) || feature != null;
        if (!isKnown && !options.ignoreUnknownKeys()) {
            throw invalidArgument(
                    "key '%.300s' is not a %s feature in the catalog; --ignore-unknown-keys skips it",
                    name, options.scope());
        }
        // Without --group, a file that is meant for another group would set the implicit group's values to null.
        if (feature != null
                && !slotsByName.containsKey(resolvedName)
                && options.groupNames().isEmpty()
                && !options.ignoreUnknownKeys()) {
            throw invalidArgument(
                    "key '%s' is in group '%s'; name the groups to write with --group", name, feature.group());
        }
        return findSlot(resolvedName);
    }

    @Override
    public int resolveOptionalColumn(String name) {
        return findSlot(resolveName(name));
    }

    /** Returns the only known name that resembles {@code name}, or else {@code name} itself. */
    private String resolveName(String name) {
        List<String> matches = namesByNormalizedName.get(normalizeName(name));
        return matches.size() == 1 ? matches.getFirst() : name;
    }

    private int findSlot(String name) {
        int slot = slotsByName.getOrDefault(name, IGNORED);
        if (slot == IGNORED && !name.isEmpty() && ignoredColumns.size() < MAX_REPORTED_NAMES) {
            ignoredColumns.add(name);
        }
        return slot;
    }

    @Override
    public boolean isString(int slot) {

        return isEventTime(slot) || (isFeature(slot) && getFeature(slot).isString());
    }

    @Override
    public void rejectColumnType(int slot, String typeName) {
        if (isEventTime(slot)) {
            throw invalidArgument(
                    "'%s' has type %s, expected milliseconds or a timestamp with a time zone",
                    slotNames.get(slot), typeName);
        }
        throw invalidArgument(
                "'%s' has type %s, expected a number, a string or an array of numbers", slotNames.get(slot), typeName);
    }
}
