package io.trimfan.store;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.store.EntityEvent.NO_EVENT_TIME;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.ChangeRule;
import io.trimfan.core.change.LiveRow;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.change.TtlSource;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.RowFormat;
import io.trimfan.core.value.FeatureValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Updates that create their groups, and TTLs that count from the event time. */
class RenewalTest {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final GroupLayout A = EventOrderPropertyTest.createLayout("a");
    private static final GroupLayout B = EventOrderPropertyTest.createLayout("b");
    private static final Map<Long, GroupLayout> LAYOUTS_BY_ID = Map.of(A.getId(), A, B.getId(), B);
    private static final int COLD_START_VALUE = -1;
    private static final int LIKES = 0;
    private static final int SHARES = 1;

    private StoredEntity entity = StoredEntity.ABSENT;
    private long commitMillis = START_MILLIS + 100;
    private int ruleVersion = ChangeRule.VERSION;
    private long lastRevision;

    /** The reference applies each event once, in the order of their times. */
    @Property(seed = "1", tries = 10_000)
    void valuesAndExpiryDoNotDependOnTheOrderOfArrival(@ForAll long seed) {
        Random random = new Random(seed);
        entity = StoredEntity.ABSENT;
        List<EntityEvent> deliveries = new ArrayList<>();
        Map<String, FeatureValue> values = new HashMap<>(createValues(A, COLD_START_VALUE));
        boolean exists = false;
        boolean isDeleted = false;
        long expiryMillis = StoredEntity.NEVER;
        int eventCount = random.nextInt(1, 10);
        for (long timeMillis = START_MILLIS; timeMillis < START_MILLIS + eventCount; timeMillis++) {
            int kind = random.nextInt(8);
            int value = random.nextInt(1000);
            int featureIndex = random.nextInt(2);
            long ttlSeconds = random.nextInt(4);
            if (kind == 0) {
                deliveries.add(new EntityDeletion(1, timeMillis));
                exists = false;
                isDeleted = true;
            } else if (kind <= 2) {
                deliveries.add(createWrite(A, timeMillis, value, ttlSeconds));
                values.putAll(createValues(A, value));
                exists = true;
            } else {
                EntityUpdate update = createUpdate(timeMillis, featureIndex, value, ttlSeconds, kind >= 5);
                deliveries.add(kind == 3 ? new EntityUpdate(1, update.valuesByGroup(), timeMillis) : update);
                values.putAll(update.valuesByGroup().get(A));
                exists |= kind >= 5 && !isDeleted;
            }
            if (kind != 0 && kind != 3) {
                expiryMillis = ttlSeconds == 0 ? StoredEntity.NEVER : timeMillis + 1000 * ttlSeconds;
            }
            if (random.nextInt(3) == 0) {
                deliveries.add(deliveries.get(random.nextInt(deliveries.size())));
            }
        }
        Collections.shuffle(deliveries, random);

        deliveries.forEach(this::applyEvent);

        assertThat(readValues()).as("the row after %s", deliveries).isEqualTo(exists ? values : Map.of());
        if (exists) {
            assertThat(readRow().ttlMillis())
                    .as("the TTL after %s", deliveries)
                    .isEqualTo(expiryMillis == StoredEntity.NEVER ? expiryMillis : expiryMillis - commitMillis);
        }
    }

    /** The events arrive without delay, at intervals that often exceed their common TTL. */
    @Property(seed = "1", tries = 3000)
    void redeliveryChangesNoValueWhileGroupsExpire(@ForAll long seed) {
        checkRedeliveries(seed, false);
    }

    @Property(seed = "1", tries = 10_000)
    void redeliveryChangesNoValueWhileTtlsDiffer(@ForAll long seed) {
        checkRedeliveries(seed, true);
    }

    private void checkRedeliveries(long seed, boolean variesTtl) {
        Random random = new Random(seed);
        entity = StoredEntity.ABSENT;
        commitMillis = START_MILLIS;
        long ttlSeconds = random.nextInt(1, 4);
        List<EntityEvent> events = new ArrayList<>();
        for (int value = 0; value < 8; value++) {
            commitMillis += random.nextInt(1, 2500);
            ttlSeconds = variesTtl ? random.nextInt(8) : ttlSeconds;
            int kind = random.nextInt(16);
            EntityUpdate update = createUpdate(commitMillis, random.nextInt(2), value, ttlSeconds, kind >= 7);
            events.add(
                    switch (kind) {
                        case 0 -> new EntityDeletion(1, commitMillis);
                        case 1, 2 -> createWrite(A, commitMillis, value, ttlSeconds);
                        case 3, 4 -> new EntityUpdate(1, update.valuesByGroup(), commitMillis);
                        default -> update;
                    });
            applyEvent(events.getLast());
            commitMillis += random.nextInt(1000);
            Map<String, FeatureValue> expected = readValues();

            int index = random.nextInt(events.size());
            applyEvent(events.get(index));

            assertThat(readValues())
                    .as("the row after %s, and index %d again", events, index)
                    .isEqualTo(expected);
        }
    }

    @Test
    void renewalKeepsTheOtherValuesPastTheirOwnExpiry() {
        assertThat(applyEvent(createUpdate(START_MILLIS, LIKES, 7, 1, true)))
                .isEqualTo(ChangeOutcome.APPLIED_TO_ABSENT);
        assertCounters(7, COLD_START_VALUE);
        applyEvent(createUpdate(START_MILLIS + 900, SHARES, 8, 1, false));

        commitMillis = START_MILLIS + 1899;
        assertCounters(7, 8);
        commitMillis++;
        assertThat(readValues()).isEmpty();
    }

    @Test
    void redeliveriesRestoreNothingAndANewEventStartsFromTheColdStartRow() {
        List<EntityEvent> events =
                List.of(createWrite(A, START_MILLIS, 6, 1), createUpdate(START_MILLIS + 1, LIKES, 7, 1, true));
        events.forEach(this::applyEvent);
        commitMillis = START_MILLIS + 1001;

        events.forEach(event -> assertThat(applyEvent(event).isSkipped()).isTrue());
        assertThat(readValues()).isEmpty();

        applyEvent(createUpdate(commitMillis, SHARES, 8, 1, true));
        assertCounters(COLD_START_VALUE, 8);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 60})
    void expiredValueDoesNotReturnInAGroupThatIsCreatedAgain(long newTtlSeconds) {
        EntityEvent expired = createUpdate(START_MILLIS, LIKES, 7, 1, true);
        applyEvent(expired);
        commitMillis = START_MILLIS + 1000;

        applyEvent(createUpdate(commitMillis, SHARES, 8, newTtlSeconds, true));
        assertCounters(COLD_START_VALUE, 8);
        assertThat(applyEvent(expired)).isEqualTo(ChangeOutcome.STALE_EVENT);
        assertCounters(COLD_START_VALUE, 8);

        applyEvent(createUpdate(START_MILLIS + 999, LIKES, 9, 1, true));
        assertCounters(9, 8);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lateEventThatHadExpiredBeforeTheGroupWasCreatedSetsNothing(boolean isWrite) {
        commitMillis = START_MILLIS + 5000;
        applyEvent(createUpdate(commitMillis, SHARES, 8, 1, true));

        EntityEvent late = isWrite ? createWrite(A, START_MILLIS, 7, 1) : createUpdate(START_MILLIS, LIKES, 7, 1, true);

        assertThat(applyEvent(late)).isEqualTo(ChangeOutcome.STALE_EVENT);
        assertCounters(COLD_START_VALUE, 8);
    }

    @Test
    void lateEventsThatLaterOnesHaveRenewedSetTheirValues() {
        commitMillis = START_MILLIS + 2000;
        applyEvent(createUpdate(START_MILLIS + 1800, SHARES, 8, 1, true));

        applyEvent(createUpdate(START_MILLIS + 900, SHARES, 6, 1, true));
        applyEvent(createUpdate(START_MILLIS, LIKES, 7, 1, true));

        assertCounters(7, 8);
    }

    @Test
    void lateEventThatANewerTtlHasExpiredSetsNothing() {
        applyEvent(createUpdate(START_MILLIS + 1, SHARES, 6, 1, true));
        commitMillis = START_MILLIS + 5000;
        applyEvent(createUpdate(commitMillis, SHARES, 8, 60, true));

        assertThat(applyEvent(createUpdate(START_MILLIS, LIKES, 7, 60, true))).isEqualTo(ChangeOutcome.STALE_EVENT);
        assertCounters(COLD_START_VALUE, 8);
    }

    @Test
    void updateWithoutATimeCountsFromItsCommitAndRenewsNothingIfSkipped() {
        assertThat(applyEvent(createUpdate(NO_EVENT_TIME, LIKES, 6, 5, false)))
                .isEqualTo(ChangeOutcome.NOTHING_TO_UPDATE);
        assertThat(entity.isAbsent()).isTrue();

        applyEvent(createUpdate(NO_EVENT_TIME, LIKES, 7, 1, true));
        commitMillis += 999;
        applyEvent(createUpdate(NO_EVENT_TIME, SHARES, 8, 2, false));

        assertCounters(7, 8);
        assertThat(readRow().ttlMillis()).isEqualTo(2000);
    }

    @Test
    void deletedEntityGainsAGroupOnlyAfterAWriteOrTheRetention() {
        EntityEvent deletion = new EntityDeletion(1, START_MILLIS);
        applyEvent(deletion);
        assertThat(applyEvent(createUpdate(START_MILLIS + 2, LIKES, 7, 0, true)))
                .isEqualTo(ChangeOutcome.NOTHING_TO_UPDATE);
        assertThat(applyEvent(createUpdate(NO_EVENT_TIME, SHARES, 7, 0, true)))
                .isEqualTo(ChangeOutcome.NOTHING_TO_UPDATE);
        StoredEntity deleted = entity;

        applyEvent(createWrite(B, START_MILLIS + 1, 1, 0));
        applyEvent(createUpdate(START_MILLIS + 3, SHARES, 8, 0, true));
        applyEvent(deletion);
        assertCounters(7, 8);

        entity = deleted;
        commitMillis += ChangeRule.RETENTION.toMillis();
        assertThat(applyEvent(createUpdate(START_MILLIS + 3, SHARES, 8, 0, true))
                        .isSkipped())
                .isTrue();
        applyEvent(createUpdate(commitMillis, SHARES, 9, 0, true));
        assertCounters(COLD_START_VALUE, 9);
    }

    /** Roots of that version may share a SQLite or Valkey store. */
    @Test
    void ruleVersion3KeepsTheRenewalAndDeletesIt() {
        applyEvent(createUpdate(START_MILLIS + 5, LIKES, 7, 9, true));
        ruleVersion = 3;
        applyEvent(new EntityUpdate(1, createUpdate(0, SHARES, 8, 0, false).valuesByGroup(), START_MILLIS + 6));
        ruleVersion = ChangeRule.VERSION;
        applyEvent(createWrite(A, START_MILLIS, 6, 1));
        assertThat(readRow().ttlMillis()).isEqualTo(START_MILLIS + 9005 - commitMillis);

        ruleVersion = 3;
        applyEvent(new EntityDeletion(1, NO_EVENT_TIME));
        assertThat(new String(entity.metadata(), ISO_8859_1)).doesNotContain("\0ta");
    }

    private static EntityWrite createWrite(GroupLayout layout, long timeMillis, int value, long ttlSeconds) {
        return new EntityWrite(
                1,
                List.of(PackedGroup.of(layout, createValues(layout, value))),
                timeMillis,
                Map.of(layout.getGroup().name(), ttlSeconds),
                true,
                TtlSource.REQUEST);
    }

    private static EntityUpdate createUpdate(
            long timeMillis, int featureIndex, int value, long ttlSeconds, boolean createsMissing) {
        var feature = A.getFeatures().get(featureIndex);
        return new EntityUpdate(
                1,
                Map.of(A, Map.of(feature.name(), FeatureValue.ofLongs(feature, value))),
                timeMillis,
                new EntityUpdate.Renewal(
                        Map.of("a", ttlSeconds),
                        createsMissing ? List.of(PackedGroup.of(A, createValues(A, COLD_START_VALUE))) : List.of()));
    }

    private static Map<String, FeatureValue> createValues(GroupLayout layout, int value) {
        Map<String, FeatureValue> values = new HashMap<>();
        layout.getFeatures().forEach(feature -> values.put(feature.name(), FeatureValue.ofLongs(feature, value)));
        return values;
    }

    @CanIgnoreReturnValue
    private ChangeOutcome applyEvent(EntityEvent event) {
        ChangeRule.Result result = new ChangeRule(LAYOUTS_BY_ID::get, ruleVersion)
                .applyChange(
                        entity, event.toRowChange(CANDIDATE, ++lastRevision).change(), commitMillis);
        if (result.outcome().isSkipped() && entity.getExpiryMillis() > commitMillis) {
            assertThat(result.entity().row())
                    .as("the row after the skipped %s", event)
                    .isEqualTo(entity.row());
        }
        entity = result.entity();
        return result.outcome();
    }

    private LiveRow readRow() {
        return new ChangeRule(LAYOUTS_BY_ID::get).readRow(entity, commitMillis);
    }

    private Map<String, FeatureValue> readValues() {
        byte[] row = readRow().row();
        return row == null
                ? Map.of()
                : RowFormat.decode(row, LAYOUTS_BY_ID::get).toValues();
    }

    private void assertCounters(int likeCount, int shareCount) {
        assertThat(readValues())
                .containsEntry("a_likes", FeatureValue.ofLongs(A.getFeatures().get(LIKES), likeCount))
                .containsEntry("a_shares", FeatureValue.ofLongs(A.getFeatures().get(SHARES), shareCount));
    }
}
