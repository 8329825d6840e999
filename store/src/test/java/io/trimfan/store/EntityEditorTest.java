package io.trimfan.store;

import static io.trimfan.core.change.EntityChange.NO_EVENT_TIME;
import static io.trimfan.core.feature.Scope.CANDIDATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.ChangeRule;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.EntityEditor;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.RowTransition;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.store.backend.RowChange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Compares the editor with the rule, since replicas of releases with and without it apply the same log. */
class EntityEditorTest {
    private static final long ID = 1;
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final List<GroupLayout> LAYOUTS = Stream.of("a", "b", "c", "d", "e")
            .map(EntityEditorTest::createLayout)
            .toList();

    private final Map<Long, GroupLayout> layoutsById = new HashMap<>();
    private long lastRevision;

    /** What a replica derives from one change. */
    private record Effect(ChangeOutcome outcome, long expiryMillis, boolean changesRow, RowTransition transition) {
        static Effect of(ChangeRule rule, StoredEntity previous, ChangeRule.Result result) {
            return new Effect(
                    result.outcome(),
                    result.entity().getExpiryMillis(),
                    !Arrays.equals(previous.row(), result.entity().row()),
                    rule.describeTransition(new EntityKey(CANDIDATE, ID), previous, result.entity()));
        }
    }

    @Property(seed = "1", tries = 150)
    void resultsEqualThoseOfTheRule(@ForAll long seed) {
        Random random = new Random(seed);
        StoredEntity entity = StoredEntity.ABSENT;
        long commitMillis = START_MILLIS;
        int ruleVersion = random.nextInt(ChangeRule.VERSION) + 1;
        for (int batchIndex = 0; batchIndex < 12; batchIndex++) {
            commitMillis += random.nextInt(700);
            List<GroupLayout> layouts = List.of(drawLayout(random), drawLayout(random));
            long minEventMillis = START_MILLIS + batchIndex;
            List<EntityChange> changes = Stream.generate(() -> toChange(drawEvent(random, layouts, minEventMillis)))
                    .limit(random.nextInt(1, 9))
                    .toList();
            entity = assertSameResults(new ChangeRule(layoutsById::get, ruleVersion), entity, changes, commitMillis);
        }
    }

    @Test
    void omittedGroupsCountAgainstTheLimit() {
        List<EntityChange> changes = new ArrayList<>();
        IntStream.range(0, 8).forEach(index -> changes.add(createLargeWrite("large" + index, 31)));
        ChangeRule rule = new ChangeRule(layoutsById::get);
        StoredEntity entity = EntityEditor.applyChanges(rule, StoredEntity.ABSENT, changes, START_MILLIS, _ -> {});
        List<ChangeOutcome> outcomes = new ArrayList<>();

        var _ = EntityEditor.applyChanges(
                rule,
                entity,
                List.of(createLargeWrite("last", 1), createLargeWrite("last", 2), createLargeWrite("last", 4)),
                START_MILLIS,
                step -> outcomes.add(step.result().outcome()));

        assertThat(outcomes)
                .containsExactly(
                        ChangeOutcome.APPLIED_TO_EXISTING, ChangeOutcome.APPLIED_TO_EXISTING, ChangeOutcome.TOO_LARGE);
    }

    @Test
    void omittedGroupExpiresAfterARefusedChange() {
        ChangeRule rule = new ChangeRule(layoutsById::get);
        EntityWrite expiring = new EntityWrite(
                ID, List.of(LargeGroups.createGroup("expiring", 2)), NO_EVENT_TIME, Map.of("expiring", 1L));
        List<EntityChange> writes =
                List.of(toChange(expiring), createLargeWrite("full", 31), createLargeWrite("small", 0));
        StoredEntity entity = assertSameResults(rule, StoredEntity.ABSENT, writes, START_MILLIS);

        var _ = assertSameResults(
                rule,
                entity,
                List.of(
                        toChange(LargeGroups.createUpdate(ID, "full", NO_EVENT_TIME)),
                        createLargeWrite("small", 0),
                        createLargeWrite("small", 0)),
                START_MILLIS + 1000);
    }

    private EntityChange createLargeWrite(String groupName, int filledListCount) {
        return toChange(new EntityWrite(ID, List.of(LargeGroups.createGroup(groupName, filledListCount))));
    }

    private static StoredEntity assertSameResults(
            ChangeRule rule, StoredEntity previous, List<EntityChange> changes, long commitMillis) {
        List<Effect> expectedEffects = new ArrayList<>();
        StoredEntity expected = previous;
        for (EntityChange change : changes) {
            ChangeRule.Result result = rule.applyChange(expected, change, commitMillis);
            expectedEffects.add(Effect.of(rule, expected, result));
            expected = result.entity();
        }
        List<Effect> effects = new ArrayList<>();

        StoredEntity entity = EntityEditor.applyChanges(rule, previous, changes, commitMillis, step -> {
            assertThat(step.changeIndex()).isEqualTo(effects.size());
            effects.add(Effect.of(rule, step.previous(), step.result()));
        });

        assertThat(effects).isEqualTo(expectedEffects);
        assertThat(Arrays.mismatch(entity.encode(), expected.encode())).isEqualTo(-1);
        return entity;
    }

    private EntityChange toChange(EntityEvent event) {
        RowChange change = event.toRowChange(CANDIDATE, ++lastRevision);
        change.layouts().forEach(layout -> layoutsById.put(layout.getId(), layout));
        return change.change();
    }

    private static EntityEvent drawEvent(Random random, List<GroupLayout> layouts, long minEventMillis) {
        long eventMillis = random.nextInt(8) == 0 ? NO_EVENT_TIME : minEventMillis + random.nextInt(12);
        GroupLayout layout = layouts.get(random.nextInt(layouts.size()));
        int kind = random.nextInt(30);
        if (kind == 0) {
            return new EntityDeletion(ID, Math.max(eventMillis - 4, minEventMillis));
        }
        if (kind < 14) {
            Map<String, FeatureValue> values = new HashMap<>();
            layout.getFeatures().forEach(feature -> values.put(feature.name(), drawValue(random, feature)));
            return new EntityWrite(
                    ID,
                    List.of(PackedGroup.of(layout, values)),
                    eventMillis,
                    Map.of(layout.getGroup().name(), (long) random.nextInt(4)));
        }
        Map<GroupLayout, Map<String, FeatureValue>> valuesByGroup = new HashMap<>();
        for (GroupLayout updated : kind < 22 ? List.of(layout) : layouts) {
            Feature feature = updated.getFeatures().get(random.nextInt(2));
            valuesByGroup.put(updated, Map.of(feature.name(), drawValue(random, feature)));
        }
        return new EntityUpdate(ID, valuesByGroup, eventMillis);
    }

    /** One of the long lists makes an entity large enough for a projection. */
    private static FeatureValue drawValue(Random random, Feature feature) {
        long[] elements = new long[random.nextInt(3) == 0 ? 8192 : 1];
        elements[0] = random.nextInt(3);
        return FeatureValue.ofLongs(feature, elements);
    }

    private static GroupLayout drawLayout(Random random) {
        return LAYOUTS.get(random.nextInt(LAYOUTS.size()));
    }

    private static GroupLayout createLayout(String groupName) {
        return GroupLayout.of(new FeatureGroup(
                CANDIDATE,
                groupName,
                Stream.of("_likes", "_shares")
                        .map(suffix -> Feature.of(groupName + suffix, CANDIDATE, ValueType.INT64)
                                .asList()
                                .withGroup(groupName))
                        .toList()));
    }
}
