package io.trimfan.root.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.trimfan.core.change.EntityKey;
import io.trimfan.core.change.RowTransition;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.transport.ManualScheduler;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How a {@link RowCache} uses a feed that names the changed groups. Rows start with revision 1 and only group "a". */
class RowCacheTransitionTest {
    private static final long[] IDS = LongStream.range(0, 500).toArray();

    private final ManualScheduler scheduler = new ManualScheduler();
    private final RowCache cache = new RowCache(
            RowSource.ofScopes((_, ids) -> fetchRows(ids)), 16 << 20, scheduler, new SimpleMeterRegistry());

    private long storedRevision = 1;
    private boolean available = true;
    private int fetchedRowCount;

    @BeforeEach
    void loadRows() {
        assertThat(lookUpRows(GroupDemand.REQUIRED_GROUPS, "a").getRevision(0)).isOne();
        fetchedRowCount = 0;
    }

    @Test
    void changesOfUnreadGroupsGiveTheNewRevisionWithoutAFetch() {
        reportTransitions(1, 2, "b");
        reportTransitions(2, 3, "c");
        advanceWithProof(60_000);

        Row row = lookUpRows(GroupDemand.REQUIRED_GROUPS, "a").rows()[0];

        assertThat(row.getRevision()).isEqualTo(3);
        assertThat(row.getStaleGroups()).containsOnly("b", "c");
        assertThat(fetchedRowCount).isZero();
    }

    @Test
    void changeOfAReadGroupIsFetched() {
        reportTransitions(1, 2, "a");
        reportTransitions(2, 3, "b");
        assertThat(lookUpRows(GroupDemand.REQUIRED_GROUPS, "a").getRevision(0)).isOne();
        advanceWithProof(2000);

        assertThat(lookUpRows(GroupDemand.REQUIRED_GROUPS, "a").rows())
                .allMatch(row -> row.getRevision() == 3 && row.getStaleGroups().isEmpty());
    }

    @Test
    void rowThatMissedAChangeIsNotAdvanced() {
        reportTransitions(2, 3, "b");
        assertThat(lookUpRows(GroupDemand.REQUIRED_GROUPS, "a").getRevision(0)).isOne();
        advanceWithProof(2000);

        assertThat(lookUpRows(GroupDemand.REQUIRED_GROUPS, "a").rows())
                .allMatch(row -> row.getRevision() == 3 && row.getStaleGroups().isEmpty());
    }

    @Test
    void rowThatWasFetchedAfterAChangeIsNotFetchedAgain() {
        reportTransitions(9, 1, "a");
        advanceWithProof(60_000);

        assertThat(lookUpRows(GroupDemand.REQUIRED_GROUPS, "a").getRevision(0)).isOne();
        assertThat(fetchedRowCount).isZero();
    }

    @Test
    void requestThatReportsItsInputsGetsEveryGroup() {
        reportTransitions(1, 2, "b");

        assertThat(lookUpRows(GroupDemand.EVERY_GROUP, "a").hasStaleGroups()).isFalse();
    }

    @Test
    void requestThatReportsItsInputsUsesCachedRowsWhileTheStoreIsDown() {
        reportTransitions(1, 2, "b");
        available = false;

        FetchedRows rows = lookUpRows(GroupDemand.EVERY_GROUP, "a");

        assertThat(rows.rows()).doesNotContainNull();
        assertThat(rows.failedIndexes().cardinality()).isEqualTo(IDS.length);
        assertThat(rows.hasStaleGroups()).isTrue();
    }

    @Test
    void addedGroupIsNotTakenForAbsentOnceItIsRequired() {
        reportTransitions(1, 2, "b");
        available = false;

        FetchedRows rows = lookUpRows(GroupDemand.REQUIRED_GROUPS, "a", "b");

        assertThat(rows.failedIndexes().cardinality()).isEqualTo(IDS.length);
        assertThat(rows.rows()).as("rows for the models that read only group a").doesNotContainNull();
    }

    @Test
    void oldValuesOfAGroupAreNotUsedOnceItIsRequiredAgain() {
        assertThat(lookUpRows(GroupDemand.REQUIRED_GROUPS).getRevision(0)).isOne();
        reportTransitions(1, 2, "a");
        available = false;

        assertThat(lookUpRows(GroupDemand.REQUIRED_GROUPS).getRevision(0)).isEqualTo(2);
        FetchedRows rows = lookUpRows(GroupDemand.REQUIRED_GROUPS, "a");
        assertThat(rows.failedIndexes().cardinality()).isEqualTo(IDS.length);
        assertThat(rows.rows()).allMatch(row -> row.getStaleGroups().contains("a"));
    }

    @Test
    void oneIn200LookupsRefreshesItsRow() {
        reportTransitions(1, 2, "b");
        for (long millis = 0; millis < 400; millis += 10) {
            advanceWithProof(millis);
            assertThat(lookUpRows(GroupDemand.REQUIRED_GROUPS, "a").getRevision(0))
                    .isEqualTo(2);
        }
        advanceWithProof(3000);

        assertThat(fetchedRowCount).isBetween(70, 110);
    }

    private FetchedRows lookUpRows(GroupDemand demand, String... groups) {
        RequiredGroups requiredGroups = new RequiredGroups(List.of(), List.of(groups), 0);
        return cache.lookUpRows(Scope.CANDIDATE, IDS, requiredGroups, demand, scheduler.getNanoTime())
                .collectRows();
    }

    private void reportTransitions(long previousRevision, long revision, String group) {
        storedRevision = revision;
        cache.onTransitions(
                Scope.CANDIDATE,
                EntityKey.listKeys(Scope.CANDIDATE, IDS).stream()
                        .map(key -> new RowTransition(key, previousRevision, revision, Set.of(group)))
                        .toList());
    }

    private void advanceWithProof(long millis) {
        scheduler.advanceToMillis(millis);
        cache.onProof(0, 0, scheduler.getNanoTime());
    }

    private CompletableFuture<Row[]> fetchRows(long[] ids) {
        fetchedRowCount += ids.length;
        return available
                ? completedFuture(Arrays.stream(ids)
                        .mapToObj(_ -> TestRows.createRow(storedRevision, 16))
                        .toArray(Row[]::new))
                : failedFuture(new IOException("the store is down"));
    }
}
