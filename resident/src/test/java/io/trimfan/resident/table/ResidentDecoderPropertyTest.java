package io.trimfan.resident.table;

import static io.trimfan.core.testing.FeatureArbitraries.selectSignature;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.testing.FeatureProviders;
import io.trimfan.core.testing.Mutations;
import io.trimfan.resident.ResidentFormat;
import io.trimfan.resident.warmup.SampleRow;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ResidentDecoderPropertyTest implements FeatureProviders {
    private static final double[] FRACTIONS = {0, 0.1, 0.5, 0.95, 1};

    @Property(seed = "1", tries = 150)
    void scorerReadsThePlainPayload(
            @ForAll("catalogs") Catalog catalog, @ForAll("rowCounts") int rowCount, @ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Signature signature = selectSignature(catalog, random.nextBoolean() ? 1 : 0.6, random.nextLong());
        List<SampleRow> rows = generateRows(catalog, rowCount, random);
        TableMemory memory = new TableMemory(1 << 30);
        List<RowTable> tables = createTables(catalog, signature, rows, memory, random);
        ResidentDecoder decoder = new ResidentDecoder(memory);
        boolean readsRows = signature.readsScope(Scope.CANDIDATE);
        for (double inlineFraction : new double[] {0, 0.2, 1}) {
            FrameAssertions.assertFrameMatches(
                    decoder, signature, tables, drawRows(rows, readsRows ? inlineFraction : 1, random));
        }
        tables.forEach(RowTable::close);
        assertThat(memory.getUsedBytes()).isZero();
        FrameAssertions.assertFrameMatches(decoder, signature, List.of(), drawRows(rows, 1, random));
    }

    @Property(seed = "2", tries = 60)
    void mutatedPayloadIsRefusedOrConsistent(@ForAll("catalogs") Catalog catalog, @ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Signature signature = catalog.getUnionSignature();
        List<SampleRow> rows = generateRows(catalog, 5, random);
        TableMemory memory = new TableMemory(1 << 30);
        List<RowTable> tables = createTables(catalog, signature, rows, memory, random);
        ResidentDecoder decoder = new ResidentDecoder(memory);
        byte[] payload =
                SampleRow.buildPayload(signature, drawRows(rows, 0.5, random)).toArray(JAVA_BYTE);
        for (int attempt = 0; attempt < 50; attempt++) {
            MemorySegment mutated = MemorySegment.ofArray(Mutations.mutateBytes(payload, random));
            try {
                ResidentDecoder.Scored scored = decoder.decodePayload(
                        signature,
                        tables,
                        mutated,
                        rows.size(),
                        batch -> new float[TileReader.rebuildPayload(batch, 64).length]);
                if (scored != null) {
                    assertThat(scored.requiredBytes()).isEqualTo(scored.scores().length);
                }
            } catch (TrimfanException e) {
                assertThat(e.getCode()).isEqualTo(Code.INVALID_ARGUMENT);
            }
        }
        tables.forEach(RowTable::close);
    }

    @Property(seed = "3", tries = 100)
    void importedTableScoresLikeItsSource(
            @ForAll("catalogs") Catalog catalog, @ForAll("rowCounts") int rowCount, @ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Signature signature = selectSignature(catalog, 0.6, random.nextLong());
        List<SampleRow> rows = generateRows(catalog, rowCount, random);
        TableMemory memory = new TableMemory(1 << 30);
        List<RowTable> copies = new ArrayList<>();
        for (RowTable source : createTables(catalog, signature, rows, memory, random)) {
            RowTable copy = new RowTable(source.getFeatures(), memory);
            int ordinalCount = 3 * rowCount;
            copy.reserveOrdinals(ordinalCount);
            for (int ordinal = 0; ordinal < ordinalCount; ) {
                ordinal = source.exportRows(
                        ordinal,
                        1 + random.nextInt(ordinal, ordinalCount),
                        IntUnaryOperator.identity(),
                        copy::importRows);
            }
            source.close();
            copies.add(copy);
        }
        FrameAssertions.assertFrameMatches(
                new ResidentDecoder(memory),
                signature,
                copies,
                drawRows(rows, signature.readsScope(Scope.CANDIDATE) ? 0 : 1, random));
        copies.forEach(RowTable::close);
        assertThat(memory.getUsedBytes()).isZero();
    }

    /** A few rows have no null, so that they overflow their slots. */
    private static List<SampleRow> generateRows(Catalog catalog, int rowCount, SplittableRandom random) {
        RandomValues typical = new RandomValues(random.nextLong(), FRACTIONS[random.nextInt(FRACTIONS.length)]);
        RandomValues full = new RandomValues(random.nextLong(), 0);
        return IntStream.range(0, rowCount)
                .mapToObj(row -> new SampleRow(
                        3 * row,
                        random.nextLong(),
                        random.nextLong(),
                        (random.nextInt(20) == 0 ? full : typical).generateValues(catalog.getFeatures())))
                .toList();
    }

    /** The tables overlap, have unread features, and grow between blocks. Their rows lack some of the unread features. */
    private static List<RowTable> createTables(
            Catalog catalog, Signature signature, List<SampleRow> rows, TableMemory memory, SplittableRandom random) {
        List<RowTable> tables = new ArrayList<>();
        for (int remaining = random.nextInt(3); remaining >= 0; remaining--) {
            Signature features = ResidentFormat.selectCandidateFeatures(
                    selectSignature(catalog, remaining == 0 ? 1 : random.nextDouble(), random.nextLong()));
            RowTable table = new RowTable(features, memory);
            for (List<SampleRow> block : Lists.partition(rows, 1 + rows.size() / 3)) {
                table.reserveOrdinals(block.getLast().ordinal() + 1);
                Signature written = Signature.of(features.getFeatures().stream()
                        .filter(feature -> signature.indexOf(feature.name()) >= 0 || random.nextBoolean())
                        .toList());
                table.writeRows(SampleRow.buildBlock(written, block));
            }
            tables.add(table);
        }
        return tables;
    }

    private static List<SampleRow> drawRows(List<SampleRow> rows, double inlineFraction, SplittableRandom random) {
        return Stream.generate(() -> rows.get(random.nextInt(rows.size())))
                .limit(rows.size())
                .map(row -> random.nextDouble() < inlineFraction ? row.withOrdinal(ResidentFormat.INLINE) : row)
                .toList();
    }
}
