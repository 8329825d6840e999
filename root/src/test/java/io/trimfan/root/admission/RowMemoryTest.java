package io.trimfan.root.admission;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.core.snapshot.InlineFeatures;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.root.admission.MemoryBudget.Reservation;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.root.scoring.RecentRowSize;
import io.trimfan.root.scoring.ScoreQuery;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rows of 64 KiB. The budget holds one request for 2,000 of them. */
class RowMemoryTest {
    private static final int ELEMENT_COUNT = 8192;
    private static final Feature IDS = Feature.of("ids", Scope.CANDIDATE, ValueType.INT64);
    private static final Catalog LIST_CATALOG = Catalog.of(List.of(IDS.asList()));
    private static final FetchedRows USER = FetchedRows.of(1, null);

    private final RowMemory memory = new RowMemory(new MemoryBudget(640 << 20));
    private final RecentRowSize rowSize = new RecentRowSize();

    @Test
    void rowsOfFixedSizeAreRefusedBeforeTheirFetch() {
        Catalog catalog = Catalog.of(List.of(IDS.withDimension(ELEMENT_COUNT)));
        Reservation first = memory.reserveEstimate(rowSize, catalog, 2000, 1);

        assertRefused(() -> memory.reserveEstimate(rowSize, catalog, 2000, 1), Code.RESOURCE_EXHAUSTED);
        first.close();
        assertThat(memory.reserveEstimate(rowSize, catalog, 2000, 1).getByteCount())
                .isGreaterThan(2000 << 16);
    }

    @Test
    void rowsOfVariableSizeAreRefusedAfterTheirFetchAndThenBeforeIt() {
        Reservation first = memory.reserveEstimate(rowSize, LIST_CATALOG, 2000, 1);
        Reservation second = memory.reserveEstimate(rowSize, LIST_CATALOG, 2000, 1);
        memory.reserveRows(rowSize, first, USER, createRows(2000), 1);

        assertRefused(() -> memory.reserveRows(rowSize, second, USER, createRows(2000), 1), Code.RESOURCE_EXHAUSTED);
        assertRefused(() -> memory.reserveEstimate(rowSize, LIST_CATALOG, 2000, 1), Code.RESOURCE_EXHAUSTED);
    }

    @Test
    void largeRowsRaiseTheEstimateOfOnlyTheirOwnConnection() {
        RecentRowSize smallRowSize = new RecentRowSize();
        smallRowSize.recordRequest(100, 2000);
        memory.reserveRows(rowSize, memory.reserveEstimate(rowSize, LIST_CATALOG, 2000, 1), USER, createRows(2000), 1);

        assertThat(memory.estimateRowBytes(rowSize, LIST_CATALOG, 2000)).isGreaterThan(RowMemory.WORKER_BUFFER_BYTES);
        assertThat(memory.reserveEstimate(smallRowSize, LIST_CATALOG, 2000, 1).getByteCount())
                .isEqualTo(2000 * (100 + Float.BYTES));
    }

    @Test
    void newConnectionBesideLargeRowsIsEstimatedFromASampleOfItsOwnRows() {
        assertThat(memory.needsSample(rowSize, 2000)).isFalse();
        memory.reserveRows(rowSize, memory.reserveEstimate(rowSize, LIST_CATALOG, 2000, 1), USER, createRows(2000), 1);

        reserveForNewConnection(FetchedRows.of(1, null));
        assertRefused(() -> reserveForNewConnection(createRows(8)), Code.RESOURCE_EXHAUSTED);
        assertRefused(() -> reserveForNewConnection(createRows(1)), Code.RESOURCE_EXHAUSTED);
        assertRefused(() -> reserveForNewConnection(FetchedRows.ofFailure(1)), Code.RESOURCE_EXHAUSTED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void outliersInTheSampleAreNotExtrapolated(int largeRowCount) {
        memory.reserveRows(rowSize, memory.reserveEstimate(rowSize, LIST_CATALOG, 2000, 1), USER, createRows(2000), 1);
        RecentRowSize newRowSize = new RecentRowSize();
        Reservation reservation = memory.reserveEstimate(newRowSize, LIST_CATALOG, 2000, 1);
        FetchedRows sample = FetchedRows.of(
                new long[8], Arrays.copyOf(createRows(largeRowCount).rows(), 8));

        memory.reserveBySample(newRowSize, reservation, sample, 2000, 1);

        assertThat(reservation.getByteCount()).isEqualTo(2000 * Float.BYTES);
    }

    @Test
    void requestForFewLargeRowsIsNotExtrapolatedToManyCandidates() {
        memory.reserveRows(rowSize, memory.reserveEstimate(rowSize, LIST_CATALOG, 1, 1), USER, createRows(1), 1);

        assertThat(memory.reserveEstimate(rowSize, LIST_CATALOG, 2000, 1).getByteCount())
                .isLessThan(3 << 16);
    }

    @Test
    void requestForManyMoreLargeRowsThanBeforeIsEstimatedFromASample() {
        rowSize.recordRequest(1 << 16, 1);
        Reservation reservation = memory.reserveEstimate(rowSize, LIST_CATALOG, 2000, 1);
        assertThat(memory.needsSample(rowSize, 100)).isFalse();
        assertThat(memory.needsSample(rowSize, 2000)).isTrue();

        memory.reserveBySample(rowSize, reservation, createRows(8), 2000, 1);

        assertThat(reservation.getByteCount()).isGreaterThan(2000 << 16);
        assertThat(memory.needsSample(rowSize, 2000)).isFalse();
    }

    @Test
    void smallReservationsHaveBoundedHeadroomBesideLargeOnes() {
        MemoryBudget budget = new MemoryBudget(256);
        assertThat(budget.openReservation().tryAdd(256)).isTrue();

        assertThat(budget.openReservation().tryAdd(2)).isFalse();
        assertThat(IntStream.range(0, 100).filter(_ -> budget.openReservation().tryAdd(1)))
                .hasSize(32);
    }

    @Test
    void requestThatCanNeverFitIsTooLarge() {
        Reservation reservation = memory.reserveEstimate(rowSize, LIST_CATALOG, 20_000, 1);

        assertRefused(() -> memory.reserveRows(rowSize, reservation, USER, createRows(20_000), 1), Code.TOO_LARGE);
    }

    @Test
    void scoresCountOncePerOutputOfThePartitionsLastResult() {
        // The budget holds the scores of 20,000 candidates for 200 outputs once, and for one output 300 times.
        AdmissionController controller = new AdmissionController(() -> 0, new MemoryBudget(24_000_000));
        PartitionResult single =
                new PartitionResult("p0", "feed", "1", Signature.of(List.of()), "p0-0", new float[1], List.of());
        Map<String, float[]> outputs =
                Maps.toMap(IntStream.range(0, 200).mapToObj(Integer::toString).toList(), _ -> new float[1]);
        startRequest(controller, "p0").recordOutputs(List.of(single.withOutputs(outputs)));
        RequestPermit permit = startRequest(controller, "p0");

        assertRefused(() -> startRequest(controller, "p0"), Code.RESOURCE_EXHAUSTED);
        startRequest(controller, "p1");
        permit.recordOutputs(List.of(single));
        startRequest(controller, "p0");
    }

    @CanIgnoreReturnValue
    private static RequestPermit startRequest(AdmissionController controller, String partition) {
        RequestPermit permit = requireNonNull(controller.tryAdmit());
        permit.start(
                new ScoreQuery(
                        1, new long[20_000], InlineFeatures.NONE, ScoreQuery.DEFAULT_TIMEOUT, List.of(), List.of()),
                List.of(partition),
                Catalog.EMPTY);
        return permit;
    }

    private void reserveForNewConnection(FetchedRows sample) {
        RecentRowSize newRowSize = new RecentRowSize();
        Reservation reservation = memory.reserveEstimate(newRowSize, LIST_CATALOG, 2000, 1);
        assertThat(memory.needsSample(newRowSize, 2000)).isTrue();
        memory.reserveBySample(newRowSize, reservation, sample, 2000, 1);
    }

    private static FetchedRows createRows(int rowCount) {
        PackedGroup group = PackedGroup.of(
                GroupLayout.of(LIST_CATALOG.getGroups().getFirst()),
                Map.of("ids", FeatureValue.ofLongs(IDS.asList(), new long[ELEMENT_COUNT])));
        Row[] rows = new Row[rowCount];
        Arrays.fill(rows, Row.of(1, List.of(group)));
        return FetchedRows.of(new long[rowCount], rows);
    }

    private static void assertRefused(Runnable action, Code expectedCode) {
        assertThatThrownBy(action::run)
                .isInstanceOfSatisfying(
                        TrimfanException.class,
                        error -> assertThat(error.getCode()).isEqualTo(expectedCode));
    }
}
