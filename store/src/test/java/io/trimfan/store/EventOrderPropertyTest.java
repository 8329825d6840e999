package io.trimfan.store;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.change.ChangeRule;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.RowFormat;
import io.trimfan.core.value.FeatureValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares shuffled and redelivered events with a map to which they were applied once, in the order of their times. */
class EventOrderPropertyTest {
    private static final long ID = 17;
    private static final long COMMIT_MILLIS = 1_800_000_000_000L;
    private static final List<GroupLayout> LAYOUTS = List.of(createLayout("a"), createLayout("b"));
    private static final Map<Long, GroupLayout> LAYOUTS_BY_ID = Maps.uniqueIndex(LAYOUTS, GroupLayout::getId);

    private enum Kind {
        WRITE,
        UPDATE,
        UPDATE_OF_ALL_GROUPS,
        DELETION
    }

    @Property(seed = "1", tries = 500)
    void writesAndUpdatesCommute(@ForAll long seed) {
        assertOrderIndependent(new Random(seed), List.of(Kind.WRITE, Kind.UPDATE, Kind.UPDATE_OF_ALL_GROUPS));
    }

    @Property(seed = "2", tries = 500)
    void writesAndDeletionsCommute(@ForAll long seed) {
        assertOrderIndependent(new Random(seed), List.of(Kind.WRITE, Kind.WRITE, Kind.DELETION));
    }

    @Property(seed = "3", tries = 5000)
    void writesUpdatesAndDeletionsCommute(@ForAll long seed) {
        assertOrderIndependent(
                new Random(seed), List.of(Kind.WRITE, Kind.WRITE, Kind.UPDATE, Kind.UPDATE, Kind.DELETION));
    }

    @Property(seed = "4", tries = 5000)
    void updatesOfSeveralGroupsCommuteWithFirstWritesAndDeletions(@ForAll long seed) {
        assertOrderIndependent(new Random(seed), List.of(), List.of(Kind.values()));
    }

    /** The digests are those of commit 6331c605, for the outcome and the stored bytes after each of 24,000 events. */
    @ParameterizedTest
    @CsvSource({
        "1, e1d154d5b7494ceeec7230d36f9979d2",
        "2, 42f1f3dd4c43afd3b7aac187a2ca1c4c",
        "3, e0745ddebcef4b5deddeab8eaf6e54e5"
    })
    void releasedRuleVersionKeepsItsResults(int version, String expectedDigest) {
        Random random = new Random(1);
        ChangeRule rule = new ChangeRule(LAYOUTS_BY_ID::get, version);
        Hasher hasher = Hashing.murmur3_128().newHasher();
        for (int entityIndex = 0; entityIndex < 2000; entityIndex++) {
            StoredEntity entity = StoredEntity.ABSENT;
            for (long revision = 1; revision <= 12; revision++) {
                EntityEvent event = drawEvent(
                        random,
                        drawElement(random, List.of(Kind.values())),
                        drawElement(random, LAYOUTS),
                        random.nextInt(8) == 0 ? EntityEvent.NO_EVENT_TIME : COMMIT_MILLIS + random.nextInt(20),
                        new HashMap<>());
                ChangeRule.Result result = rule.applyChange(
                        entity, event.toRowChange(CANDIDATE, revision).change(), COMMIT_MILLIS);
                entity = result.entity();
                hasher.putUnencodedChars(result.outcome().name()).putBytes(entity.encode());
            }
        }

        assertThat(hasher.hash()).hasToString(expectedDigest);
    }

    @Test
    void updateOfTwoGroupsCommutesWithTheLaterFirstWriteOfOne() {
        Random random = new Random(1);
        Map<String, FeatureValue> values = new HashMap<>();
        EntityEvent firstWrite = drawEvent(random, Kind.WRITE, LAYOUTS.getFirst(), COMMIT_MILLIS - 3, values);
        EntityEvent update =
                drawEvent(random, Kind.UPDATE_OF_ALL_GROUPS, LAYOUTS.getFirst(), COMMIT_MILLIS - 2, values);
        EntityEvent secondWrite = drawEvent(random, Kind.WRITE, LAYOUTS.getLast(), COMMIT_MILLIS - 1, values);

        assertThat(applyEvents(List.of(firstWrite, secondWrite, update)))
                .isEqualTo(applyEvents(List.of(firstWrite, update, secondWrite)));
    }

    @Test
    void updateOfTwoGroupsCommutesWithAnEarlierDeletionOfOne() {
        Random random = new Random(1);
        Map<String, FeatureValue> values = new HashMap<>();
        EntityEvent deletedWrite = drawEvent(random, Kind.WRITE, LAYOUTS.getLast(), COMMIT_MILLIS - 4, values);
        EntityEvent deletion = new EntityDeletion(ID, COMMIT_MILLIS - 3);
        EntityEvent write = drawEvent(random, Kind.WRITE, LAYOUTS.getFirst(), COMMIT_MILLIS - 2, values);
        EntityEvent update =
                drawEvent(random, Kind.UPDATE_OF_ALL_GROUPS, LAYOUTS.getFirst(), COMMIT_MILLIS - 1, values);

        assertThat(applyEvents(List.of(deletedWrite, write, update, deletion)))
                .isEqualTo(applyEvents(List.of(deletedWrite, deletion, write, update)));
    }

    private static void assertOrderIndependent(Random random, List<Kind> kinds) {
        assertOrderIndependent(random, LAYOUTS, kinds);
    }

    private static void assertOrderIndependent(Random random, List<GroupLayout> initialLayouts, List<Kind> kinds) {
        Map<String, FeatureValue> expected = new HashMap<>();
        long eventMillis = COMMIT_MILLIS - 1000;
        List<EntityEvent> deliveries = new ArrayList<>();
        for (GroupLayout layout : initialLayouts) {
            deliveries.add(drawEvent(random, Kind.WRITE, layout, eventMillis++, expected));
        }
        boolean redelivers = random.nextBoolean();
        for (int remainingCount = random.nextInt(1, 12); remainingCount > 0; remainingCount--) {
            deliveries.add(drawEvent(
                    random, drawElement(random, kinds), drawElement(random, LAYOUTS), eventMillis++, expected));
            if (redelivers && random.nextBoolean()) {
                deliveries.add(drawElement(random, deliveries));
            }
        }
        Collections.shuffle(deliveries, random);

        assertThat(applyEvents(deliveries)).as("the row after %s", deliveries).isEqualTo(expected);
    }

    private static Map<String, FeatureValue> applyEvents(List<EntityEvent> deliveries) {
        ChangeRule rule = new ChangeRule(LAYOUTS_BY_ID::get);
        StoredEntity entity = StoredEntity.ABSENT;
        long revision = 1;
        for (EntityEvent event : deliveries) {
            ChangeRule.Result result = rule.applyChange(
                    entity, event.toRowChange(CANDIDATE, revision++).change(), COMMIT_MILLIS);
            if (result.outcome().isSkipped()) {
                assertThat(result.entity().row())
                        .as("the row after the skipped %s", event)
                        .isEqualTo(entity.row());
            }
            entity = result.entity();
        }
        return entity.hasRow()
                ? RowFormat.decode(entity.row(), LAYOUTS_BY_ID::get).toValues()
                : Map.of();
    }

    /** Also applies the event to {@code expected}. */
    private static EntityEvent drawEvent(
            Random random, Kind kind, GroupLayout layout, long eventMillis, Map<String, FeatureValue> expected) {
        Map<String, FeatureValue> values = new HashMap<>();
        layout.getFeatures()
                .forEach(feature -> values.put(
                        feature.name(),
                        random.nextInt(4) == 0 ? FeatureValue.NULL : FeatureValue.ofLongs(feature, random.nextInt())));
        return switch (kind) {
            case WRITE -> {
                expected.putAll(values);
                yield new EntityWrite(ID, List.of(PackedGroup.of(layout, values)), eventMillis, Map.of());
            }
            case UPDATE -> {
                String name = drawElement(random, layout.getFeatures()).name();
                expected.replace(name, values.get(name));
                yield new EntityUpdate(ID, Map.of(layout, Map.of(name, values.get(name))), eventMillis);
            }
            case UPDATE_OF_ALL_GROUPS -> {
                Map<GroupLayout, Map<String, FeatureValue>> valuesByGroup = new LinkedHashMap<>();
                for (GroupLayout updated : LAYOUTS) {
                    Feature feature = drawElement(random, updated.getFeatures());
                    valuesByGroup.put(updated, Map.of(feature.name(), FeatureValue.ofLongs(feature, random.nextInt())));
                }
                valuesByGroup.values().forEach(part -> part.forEach(expected::replace));
                yield new EntityUpdate(ID, valuesByGroup, eventMillis);
            }
            case DELETION -> {
                expected.clear();
                yield new EntityDeletion(ID, eventMillis);
            }
        };
    }

    static GroupLayout createLayout(String groupName) {
        return GroupLayout.of(new FeatureGroup(
                CANDIDATE,
                groupName,
                Stream.of("likes", "shares")
                        .map(name -> Feature.of(groupName + "_" + name, CANDIDATE, ValueType.INT32)
                                .asNullable()
                                .withGroup(groupName))
                        .toList()));
    }

    private static <T> T drawElement(Random random, List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
