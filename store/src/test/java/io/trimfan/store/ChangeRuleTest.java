package io.trimfan.store;

import static io.trimfan.core.change.ChangeOutcome.APPLIED_IN_PART;
import static io.trimfan.core.change.ChangeOutcome.APPLIED_TO_ABSENT;
import static io.trimfan.core.change.ChangeOutcome.DELETED;
import static io.trimfan.core.change.ChangeOutcome.NOTHING_TO_UPDATE;
import static io.trimfan.core.change.ChangeOutcome.STALE_EVENT;
import static io.trimfan.core.change.ChangeOutcome.TOO_LARGE;
import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.store.EntityEvent.NO_EVENT_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.change.ChangeRule;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.LiveRow;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.change.TtlSource;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.RowFormat;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.store.backend.RowChange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Events of one entity with the groups "a" and "b", whose times are relative to {@link #START_MILLIS}. */
class ChangeRuleTest {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final GroupLayout A = EventOrderPropertyTest.createLayout("a");
    private static final GroupLayout B = EventOrderPropertyTest.createLayout("b");

    private final Map<Long, GroupLayout> layoutsById = new HashMap<>();
    private StoredEntity entity = StoredEntity.ABSENT;
    private int ruleVersion = ChangeRule.VERSION;
    private long commitMillis = START_MILLIS + 100;
    private long lastRevision;

    @Test
    void earlyUpdateIsInvisibleUntilAnOlderWriteArrives() {
        assertThat(applyUpdate(2, 99, "a_likes")).isEqualTo(NOTHING_TO_UPDATE);
        assertThat(entity.hasRow()).isFalse();

        assertThat(applyWrite(A, 1, 10, 0)).isEqualTo(APPLIED_IN_PART);
        assertValues(Map.of("a_likes", 99, "a_shares", 10));
    }

    @Test
    void deletionWithoutATimeDoesNotCountAnExpiredEntity() {
        applyWrite(A, 1, 10, 1);
        applyWrite(B, 1, 10, 2);
        StoredEntity written = entity;

        commitMillis += 1000;
        assertThat(applyEvent(new EntityDeletion(1, NO_EVENT_TIME))).isEqualTo(ChangeOutcome.APPLIED_TO_EXISTING);
        entity = written;
        commitMillis += 1000;
        assertThat(applyEvent(new EntityDeletion(1, NO_EVENT_TIME))).isEqualTo(ChangeOutcome.APPLIED_TO_ABSENT);
    }

    @Test
    void readReportsADeletionForTheRetentionAfterItsCommit() {
        applyUpdate(200, 99, "a_likes");
        assertThat(createRule().readRow(entity, commitMillis)).isEqualTo(new LiveRow(null, StoredEntity.NEVER));

        applyEvent(new EntityDeletion(1, START_MILLIS));
        long endMillis = commitMillis + ChangeRule.RETENTION.toMillis();
        assertThat(createRule().readRow(entity, endMillis - 1)).isEqualTo(new LiveRow(null, 1));
        assertThat(createRule().readRow(entity, endMillis)).isEqualTo(new LiveRow(null, StoredEntity.NEVER));

        applyWrite(B, 1, 10, 1);
        assertThat(createRule().readRow(entity, commitMillis).row()).isNotNull();
        assertThat(createRule().readRow(entity, endMillis - 1)).isEqualTo(new LiveRow(null, 1));
        assertThat(createRule().readRow(entity, endMillis)).isEqualTo(new LiveRow(null, StoredEntity.NEVER));
    }

    @Test
    void heldUpdateYieldsToEveryLaterChange() {
        for (EntityEvent later : List.of(
                createWrite(A, START_MILLIS + 2, 10, 0),
                createWrite(A, NO_EVENT_TIME, 10, 0),
                new EntityDeletion(1, NO_EVENT_TIME))) {
            entity = StoredEntity.ABSENT;
            applyUpdate(2, 99, "a_likes");
            applyEvent(later);
            applyEvent(createWrite(A, NO_EVENT_TIME, 10, 0));
            applyWrite(A, 1, 10, 0);
            assertValues(Map.of("a_likes", 10, "a_shares", 10));
        }
    }

    @Test
    void eachGroupOfAnUpdateAppliesByItselfOnlyWithAnEventTime() {
        applyWrite(A, 1, 10, 0);
        assertThat(applyUpdate(NO_EVENT_TIME - START_MILLIS, 98, "a_likes", "b_likes"))
                .isEqualTo(NOTHING_TO_UPDATE);
        assertValues(Map.of("a_likes", 10, "a_shares", 10));

        assertThat(applyUpdate(5, 99, "a_likes", "b_likes")).isEqualTo(APPLIED_IN_PART);
        assertValues(Map.of("a_likes", 99, "a_shares", 10));

        applyWrite(B, 3, 20, 0);
        assertValues(Map.of("a_likes", 99, "a_shares", 10, "b_likes", 99, "b_shares", 20));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, ChangeRule.VERSION})
    void updateThatRuleVersion3HasHeldAppliesOnlyIfBothGroupsPrecedeIt(int laterVersion) {
        ruleVersion = 3;
        applyWrite(A, 1, 10, 0);
        assertThat(applyUpdate(5, 99, "a_likes", "b_likes")).isEqualTo(NOTHING_TO_UPDATE);
        ruleVersion = laterVersion;
        applyWrite(B, 7, 20, 0);
        assertValues(Map.of("a_likes", 10, "a_shares", 10, "b_likes", 20, "b_shares", 20));

        assertThat(applyWrite(B, 3, 30, 0)).isEqualTo(APPLIED_IN_PART);
        assertValues(Map.of("a_likes", 99, "a_shares", 10, "b_likes", 20, "b_shares", 20));
    }

    @Test
    void heldUpdatesKeepOneValuePerFeatureForTheRetention() {
        applyUpdate(1, 1, "a_likes");
        int byteCount = entity.metadata().length;
        for (int index = 50; index > 1; index--) {
            applyUpdate(index, index, "a_likes");
        }
        assertThat(entity.metadata()).hasSize(byteCount);
        long expiryMillis = START_MILLIS + 50 + ChangeRule.RETENTION.toMillis();
        assertThat(entity.getExpiryMillis()).isEqualTo(expiryMillis);
        assertThat(expireAt(entity, expiryMillis).isAbsent()).isTrue();

        applyEvent(createWrite(B, NO_EVENT_TIME, 10, 0));
        assertThat(createRule().readRow(entity, commitMillis).ttlMillis()).isEqualTo(StoredEntity.NEVER);
        assertThat(expireAt(entity, expiryMillis).metadata()).isEmpty();
    }

    @Test
    void updateOutlastsAnExpiryWheneverTheGroupsAreRemoved() {
        applyWrite(A, 1, 10, 2);
        applyWrite(B, 1, 10, 1);
        applyUpdate(4, 99, "a_likes", "b_likes");
        assertThat(expireAt(expireAt(entity, commitMillis + 1000), commitMillis + 2000)
                        .encode())
                .isEqualTo(expireAt(entity, commitMillis + 2000).encode());

        commitMillis += 2000;
        applyWrite(A, 3, 20, 0);
        assertValues(Map.of("a_likes", 99, "a_shares", 20));
    }

    @Test
    void ruleVersion1KeepsAndDeletesHeldUpdates() {
        applyUpdate(5, 99, "a_likes");
        applyUpdate(2, 98, "a_shares");
        ruleVersion = 1;
        assertThat(applyWrite(B, 1, 20, 0)).isEqualTo(APPLIED_TO_ABSENT);
        applyEvent(new EntityDeletion(1, START_MILLIS + 3));

        ruleVersion = ChangeRule.VERSION;
        applyWrite(A, 4, 10, 0);
        assertValues(Map.of("a_likes", 99, "a_shares", 10));
    }

    @Test
    void deletionWithoutATimeFollowsEveryEventThatItRemoves() {
        for (long offsetMillis : new long[] {commitMillis - START_MILLIS, 5000}) {
            entity = StoredEntity.ABSENT;
            applyWrite(A, offsetMillis, 10, 0);
            applyUpdate(offsetMillis + 1, 99, "a_likes");
            applyUpdate(offsetMillis + 2, 99, "b_likes");
            applyEvent(new EntityDeletion(1, NO_EVENT_TIME));

            assertThat(applyWrite(A, offsetMillis, 10, 0)).isEqualTo(DELETED);
            assertThat(applyUpdate(offsetMillis + 2, 99, "b_likes")).isEqualTo(DELETED);
            assertThat(applyWrite(A, offsetMillis + 3, 10, 0)).isEqualTo(APPLIED_TO_ABSENT);
        }
    }

    @Test
    void oldDeletionIsRememberedForTheRetentionAfterItsCommit() {
        commitMillis += 2 * ChangeRule.RETENTION.toMillis();
        applyEvent(new EntityDeletion(1, START_MILLIS + 2));
        assertThat(entity.getExpiryMillis()).isEqualTo(commitMillis + ChangeRule.RETENTION.toMillis());

        applyEvent(createWrite(B, commitMillis, 20, 0));

        assertThat(applyWrite(A, 1, 10, 0)).isEqualTo(DELETED);
    }

    @Test
    void writeIsSkippedIfUpdatesKeepAllOfItsValues() {
        applyWrite(A, 10, 10, 0);
        applyUpdate(30, 30, "a_likes", "a_shares");
        byte[] row = entity.row();

        assertThat(applyWrite(A, 20, 20, 0)).isEqualTo(STALE_EVENT);
        assertThat(entity.row()).isEqualTo(row);
        assertThat(applyEvent(new EntityDeletion(1, START_MILLIS + 15))).isEqualTo(STALE_EVENT);
        assertThat(applyWrite(A, 21, 20, 5)).as("a write that sets a TTL").isEqualTo(APPLIED_IN_PART);
    }

    @Test
    void afterAnExpiryOnlyARedeliveryOfTheSameEventTimeIsSkipped() {
        applyWrite(A, 1, 10, 1);
        commitMillis += 1000;
        assertThat(applyWrite(A, 1, 10, 1)).isEqualTo(STALE_EVENT);
        assertThat(applyWrite(A, 1, 11, 1)).isEqualTo(APPLIED_TO_ABSENT);

        commitMillis += 1000;
        assertThat(applyWrite(A, 0, 12, 1)).isEqualTo(STALE_EVENT);
        assertThat(applyWrite(A, 1, 11, 60)).isEqualTo(APPLIED_TO_ABSENT);
    }

    @Test
    void redeliveredWritesWithOneEventTimeDoNotRestoreAnExpiredGroup() {
        for (int writeCount : new int[] {2, 16, 17, 18, 100}) {
            for (int firstTtlSeconds : new int[] {1, 0}) {
                entity = StoredEntity.ABSENT;
                for (int index = 0; index < writeCount; index++) {
                    applyWrite(A, 1, index, index == 0 ? firstTtlSeconds : 1);
                }
                assertThat(entity.metadata()).hasSizeLessThan(1000);
                commitMillis += 1000;

                for (int index = 0; index < writeCount; index++) {
                    assertThat(applyWrite(A, 1, index, index == 0 ? firstTtlSeconds : 1))
                            .isEqualTo(STALE_EVENT);
                }
                assertThat(entity.hasRow()).isFalse();
            }
        }
    }

    @Test
    void eventsWithTheTimeOfAnExpiredWriteApplyToALaterWriteWithoutATime() {
        for (int firstTtlSeconds : new int[] {1, 0}) {
            entity = StoredEntity.ABSENT;
            applyWrite(A, 1, 10, firstTtlSeconds);
            for (int expiryCount = 0; expiryCount < 3; expiryCount++) {
                commitMillis += 1000;
                applyEvent(createWrite(A, NO_EVENT_TIME, 20, 1));
            }

            assertThat(applyWrite(A, 1, 10, firstTtlSeconds)).isEqualTo(STALE_EVENT);
            assertThat(applyUpdate(0, 29, "a_likes")).isEqualTo(STALE_EVENT);
            applyUpdate(1, 30, "a_likes");
            assertValues(Map.of("a_likes", 30, "a_shares", 20));
            applyEvent(new EntityDeletion(1, START_MILLIS + 1));
            assertThat(entity.hasRow()).isFalse();
        }
    }

    @Test
    void deletionWithTheTimeOfAnExpiredWriteBlocksNoOtherWrite() {
        applyWrite(A, 1, 10, 1);
        commitMillis += 1000;
        applyEvent(new EntityDeletion(1, START_MILLIS + 1));

        assertThat(applyWrite(A, 1, 10, 1)).isEqualTo(STALE_EVENT);
        assertThat(applyWrite(A, 1, 30, 0)).isEqualTo(APPLIED_TO_ABSENT);
    }

    @Test
    void redeliveredWritesAroundADeletionWithTheirTimeDoNotRestoreAnExpiredGroup() {
        for (int firstTtlSeconds : new int[] {1, 0}) {
            entity = StoredEntity.ABSENT;
            for (int deliveryCount = 0; deliveryCount < 3; deliveryCount++) {
                applyWrite(A, 1, 10, firstTtlSeconds);
                applyEvent(new EntityDeletion(1, START_MILLIS + 1));
                applyWrite(A, 1, 20, 1);
                assertThat(entity.hasRow()).isEqualTo(deliveryCount == 0);
                commitMillis += 1000;
            }
        }
    }

    @Test
    void redeliveryWithAnotherDefaultTtlIsSkippedWhicheverVersionAppliedTheWrite() {
        for (int firstVersion = 1; firstVersion <= ChangeRule.VERSION; firstVersion++) {
            entity = StoredEntity.ABSENT;
            ruleVersion = firstVersion;
            applyDefaultTtlWrite(10, 1);
            ruleVersion = ChangeRule.VERSION;
            applyDefaultTtlWrite(11, 1);
            commitMillis += 1000;

            for (int ttlSeconds : new int[] {1, 60, 0}) {
                assertThat(applyDefaultTtlWrite(10, ttlSeconds)).isEqualTo(STALE_EVENT);
                assertThat(applyDefaultTtlWrite(11, ttlSeconds)).isEqualTo(STALE_EVENT);
            }
        }
    }

    @Test
    void writeWithADefaultTtlAppliesAfterAnExpiryUnlessItIsARedelivery() {
        applyWrite(A, 1, 10, 1);
        commitMillis += 1000;
        assertThat(applyDefaultTtlWrite(10, 2)).isEqualTo(APPLIED_TO_ABSENT);
        commitMillis += 2000;
        assertThat(applyDefaultTtlWrite(11, 2)).isEqualTo(APPLIED_TO_ABSENT);
        commitMillis += 2000;
        assertThat(applyWrite(A, 1, 11, 60)).isEqualTo(APPLIED_TO_ABSENT);
    }

    @Test
    void ruleVersion2IgnoresTheTtlSourceAndFindsTheFingerprintsOfVersion3() {
        applyDefaultTtlWrite(10, 1);
        commitMillis += 1000;
        ruleVersion = 2;
        assertThat(applyDefaultTtlWrite(10, 1)).isEqualTo(STALE_EVENT);
        assertThat(applyDefaultTtlWrite(10, 60)).isEqualTo(APPLIED_TO_ABSENT);

        entity = StoredEntity.ABSENT;
        applyDefaultTtlWrite(10, 1);
        byte[] metadata = entity.metadata();
        entity = StoredEntity.ABSENT;
        applyWrite(A, 1, 10, 1);
        assertThat(entity.metadata()).isEqualTo(metadata);
    }

    @Test
    void entityStaysWithinItsLimitWhenADeletionHoldsItsUpdates() {
        for (int index = 0; index < 7; index++) {
            PackedGroup group = LargeGroups.createGroup("group" + index, 30);
            applyEvent(new EntityWrite(1, List.of(group), START_MILLIS, Map.of()));
        }
        ChangeOutcome[] outcomes = new ChangeOutcome[7];
        for (int index = 0; index < outcomes.length; index++) {
            PackedGroup group = LargeGroups.createGroup("group" + index, 30);
            outcomes[index] =
                    applyEvent(new EntityUpdate(1, Map.of(group.layout(), group.toValues()), START_MILLIS + 2));
        }
        applyEvent(new EntityDeletion(1, START_MILLIS + 1));

        assertThat(entity.getByteCount()).isLessThanOrEqualTo(StoredEntity.MAX_BYTES);
        assertThat(outcomes).startsWith(ChangeOutcome.APPLIED_TO_EXISTING).endsWith(TOO_LARGE);
    }

    @Test
    void entityCannotGrowPastItsLimit() {
        for (int index = 0; index < StoredEntity.MAX_BYTES / (15 << 20); index++) {
            assertThat(applyEvent(createLargeWrite("group" + index)).isSkipped())
                    .isFalse();
        }
        StoredEntity full = entity;

        assertThat(applyEvent(createLargeWrite("last"))).isEqualTo(TOO_LARGE);
        assertThat(entity).isSameAs(full);
    }

    private static EntityWrite createLargeWrite(String groupName) {
        return new EntityWrite(1, List.of(LargeGroups.createGroup(groupName, 30)));
    }

    private static EntityWrite createWrite(GroupLayout layout, long eventMillis, int value, long ttlSeconds) {
        Map<String, FeatureValue> values = new HashMap<>();
        layout.getFeatures().forEach(feature -> values.put(feature.name(), FeatureValue.ofLongs(feature, value)));
        return new EntityWrite(
                1,
                List.of(PackedGroup.of(layout, values)),
                eventMillis,
                Map.of(layout.getGroup().name(), ttlSeconds));
    }

    @CanIgnoreReturnValue
    private ChangeOutcome applyWrite(GroupLayout layout, long offsetMillis, int value, long ttlSeconds) {
        return applyEvent(createWrite(layout, START_MILLIS + offsetMillis, value, ttlSeconds));
    }

    @CanIgnoreReturnValue
    private ChangeOutcome applyDefaultTtlWrite(int value, long ttlSeconds) {
        EntityWrite write = createWrite(A, START_MILLIS + 1, value, ttlSeconds);
        return applyEvent(new EntityWrite(
                write.id(), write.groups(), write.eventTimeMillis(), write.ttlSecondsByGroup(), TtlSource.CATALOG));
    }

    @CanIgnoreReturnValue
    private ChangeOutcome applyUpdate(long offsetMillis, int value, String... featureNames) {
        Map<GroupLayout, Map<String, FeatureValue>> valuesByGroup = new HashMap<>();
        for (String name : featureNames) {
            valuesByGroup
                    .computeIfAbsent(A.indexOf(name) >= 0 ? A : B, _ -> new HashMap<>())
                    .put(name, FeatureValue.ofLongs(getFeature(name), value));
        }
        return applyEvent(new EntityUpdate(1, valuesByGroup, START_MILLIS + offsetMillis));
    }

    @CanIgnoreReturnValue
    private ChangeOutcome applyEvent(EntityEvent event) {
        RowChange change = event.toRowChange(CANDIDATE, ++lastRevision);
        change.layouts().forEach(layout -> layoutsById.put(layout.getId(), layout));
        ChangeRule.Result result = createRule().applyChange(entity, change.change(), commitMillis);
        entity = result.entity();
        return result.outcome();
    }

    private StoredEntity expireAt(StoredEntity previous, long timeMillis) {
        return createRule()
                .applyChange(previous, EntityChange.ofExpiry(CANDIDATE, 1), timeMillis)
                .entity();
    }

    private ChangeRule createRule() {
        return new ChangeRule(layoutsById::get, ruleVersion);
    }

    private void assertValues(Map<String, Integer> expected) {
        assertThat(RowFormat.decode(entity.row(), layoutsById::get).toValues())
                .isEqualTo(Maps.<String, Integer, FeatureValue>transformEntries(
                        expected, (name, value) -> FeatureValue.ofLongs(getFeature(name), value)));
    }

    private static Feature getFeature(String name) {
        return Stream.of(A, B)
                .flatMap(layout -> layout.getFeatures().stream())
                .filter(feature -> feature.name().equals(name))
                .findAny()
                .orElseThrow();
    }
}
