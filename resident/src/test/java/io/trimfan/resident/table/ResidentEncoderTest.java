package io.trimfan.resident.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.PayloadBuilder;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.Row;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.FetchedRows;
import io.trimfan.core.snapshot.Projection;
import io.trimfan.core.snapshot.Projector;
import io.trimfan.core.testing.FeatureProviders;
import io.trimfan.core.testing.RandomRequest;
import io.trimfan.resident.IndexBlock;
import io.trimfan.resident.ResidentFormat;
import io.trimfan.resident.RowShape;
import io.trimfan.resident.index.ResidentIndex;
import io.trimfan.resident.index.ResidentRows;
import io.trimfan.resident.payload.ResidentEncoder;
import io.trimfan.resident.warmup.SampleRow;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.statistics.Statistics;

class ResidentEncoderTest implements FeatureProviders {
    @Property(seed = "1", tries = 200)
    void leafAssemblesThePlainPayloadFromIndexedRows(
            @ForAll("catalogs") Catalog catalog,
            @ForAll("rowCounts") int rowCount,
            @ForAll("mixes") RandomRequest.Mix mix,
            @ForAll long seed) {
        RandomRequest request = new RandomRequest(catalog, rowCount, mix, seed);
        SplittableRandom random = new SplittableRandom(seed);
        double readFraction = random.nextDouble();
        Signature signature = Signature.of(catalog.getFeatures().stream()
                .filter(_ -> random.nextDouble() < readFraction)
                .toList());
        FeatureSnapshot full = request.getSnapshot();
        Projector projector = new Projector();
        Assume.that(projector.project(full, signature).readsStoredCandidates());
        TableMemory memory = new TableMemory(Long.MAX_VALUE);
        try (RowTable table = new RowTable(ResidentFormat.selectCandidateFeatures(signature), memory)) {
            ResidentRows resident = publishRows(full.candidates(), table, random)
                    .lookUpRows(full.candidates().ids(), List.of(signature), 0);
            FeatureSnapshot snapshot = new FeatureSnapshot(
                    full.user(),
                    resident.addOtherRows(selectOtherRows(full.candidates(), resident)),
                    full.inline(),
                    full.coldStart());
            Projection projection = projector.project(snapshot, signature);
            ResidentEncoder encoder = new ResidentEncoder();
            ResidentEncoder.PreparedPayload prepared = encoder.preparePayload(projection, resident);
            MemorySegment payload = Arena.ofAuto().allocate(prepared.size());
            prepared.writer().accept(payload);
            byte[] expected = PayloadBuilder.buildPayload(signature, request.getScorableInputs(signature));

            ResidentDecoder.Scored scored = new ResidentDecoder(memory)
                    .decodePayload(signature, List.of(table), payload, projection.getRowCount(), batch -> {
                        assertThat(TileReader.rebuildPayload(batch, Long.SIZE)).isEqualTo(expected);
                        return new float[0];
                    });

            assertThat(scored).isNotNull();
            assertThat(scored.requiredBytes()).isEqualTo(expected.length);
            Statistics.collect(full.inline().hasScope(Scope.CANDIDATE));
            Statistics.coverage(checker -> checker.check(true).count(count -> count > 20));
            assertThat(scored.residentRowCount()).isEqualTo(encoder.countResidentRows(projection, resident));
            assertThat(prepared.minRequiredBytes()).isLessThanOrEqualTo(expected.length);
            if (encoder.savesBytes(signature, snapshot.inline(), projection.getRowCount(), scored.residentRowCount())) {
                assertThat(prepared.size())
                        .isLessThanOrEqualTo(expected.length + ResidentFormat.HEADER_SIZE - Integer.BYTES + 1);
            }
        }
    }

    /** Puts most of the stored rows into {@code table}, and into the returned index. */
    private static ResidentIndex publishRows(FetchedRows candidates, RowTable table, SplittableRandom random) {
        ResidentIndex index = new ResidentIndex(candidates.getCount(), 0);
        index.reserveOrdinals(candidates.getCount());
        table.reserveOrdinals(candidates.getCount());
        for (int ordinal = 0; ordinal < candidates.getCount(); ordinal++) {
            Row row = candidates.rows()[ordinal];
            long id = candidates.ids()[ordinal];
            if (row != null && random.nextInt(4) > 0) {
                RowShape shape = new RowShape(row.getLayouts());
                table.writeRows(SampleRow.buildBlock(
                        shape.selectFeatures(table.getFeatures()),
                        List.of(new SampleRow(ordinal, id, row.getRevision(), row.toValues()))));
                index.applyBlock(new IndexBlock(
                        new int[] {ordinal},
                        new long[] {id},
                        new long[] {row.getRevision()},
                        new RowShape[] {shape},
                        new int[1],
                        new long[] {IndexBlock.NEVER}));
            }
        }
        index.applyProofs(new long[1]);
        return index;
    }

    private static FetchedRows selectOtherRows(FetchedRows candidates, ResidentRows resident) {
        FetchedRows others = FetchedRows.ofFailure(resident.listOtherIds());
        for (int index = 0, position = 0; index < candidates.getCount(); index++) {
            if (resident.getOrdinal(index) == ResidentFormat.INLINE) {
                others.rows()[position] = candidates.rows()[index];
                others.failedIndexes()
                        .set(position++, candidates.failedIndexes().get(index));
            }
        }
        return others;
    }
}
