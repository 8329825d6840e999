package io.trimfan.reuse;

import static io.trimfan.core.testing.FeatureArbitraries.selectSignature;
import static io.trimfan.reuse.ReuseLink.selectAll;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.within;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnBatch;
import io.trimfan.core.column.PayloadBuilder;
import io.trimfan.core.column.WordLayout;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.testing.FeatureProviders;
import io.trimfan.core.testing.Mutations;
import io.trimfan.core.testing.RandomRequest;
import io.trimfan.reuse.leaf.ReuseDecoder;
import io.trimfan.reuse.leaf.TrimmedRowCache;
import io.trimfan.reuse.root.ReusePayload;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.SplittableRandom;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ReusePropertyTest implements FeatureProviders {
    @Property(seed = "1", tries = 200)
    void repairAssemblesThePlainPayload(
            @ForAll("catalogs") Catalog catalog,
            @ForAll("rowCounts") int rowCount,
            @ForAll("mixes") RandomRequest.Mix mix,
            @ForAll long seed) {
        FeatureSnapshot snapshot = new RandomRequest(catalog, rowCount, mix, seed).getSnapshot();
        SplittableRandom random = new SplittableRandom(seed);
        int eligibleCount = 0;
        try (TrimmedRowCache cache = new TrimmedRowCache(32 << 20, seed)) {
            ReuseLink link = new ReuseLink(cache);
            for (double fraction : new double[] {0.05, 0.3, 0.9, 1}) {
                Signature signature = selectSignature(catalog, fraction, random.nextLong());
                if (link.preparePayload(snapshot, signature) != null) {
                    eligibleCount++;
                    BitSet inlineRows = BitSet.valueOf(random.longs(4).toArray());
                    BitSet missingRows =
                            link.sendRows(snapshot, signature, inlineRows).missingRows();
                    assertThat(link.sendRows(snapshot, signature, missingRows).missingRows().stream())
                            .isEmpty();
                    assertThat(link.sendRows(snapshot, signature, new BitSet()).missingRows().stream())
                            .isEmpty();
                }
            }
        }
        Assume.that(eligibleCount > 0);
    }

    @Property(seed = "5", tries = 200)
    void derivedRowsAssembleThePlainPayload(
            @ForAll("catalogs") Catalog catalog,
            @ForAll("rowCounts") int rowCount,
            @ForAll("mixes") RandomRequest.Mix mix,
            @ForAll long seed) {
        FeatureSnapshot snapshot = new RandomRequest(catalog, rowCount, mix, seed).getSnapshot();
        SplittableRandom random = new SplittableRandom(seed);
        int deltaCount = 0;
        try (TrimmedRowCache cache = new TrimmedRowCache(32 << 20, seed)) {
            ReuseLink link = new ReuseLink(cache);
            for (double fraction : new double[] {0.3, 0.9, 0.9, 0.1}) {
                Signature signature = selectSignature(catalog, fraction, random.nextLong());
                if (link.preparePayload(snapshot, signature) != null) {
                    ReuseLink.Exchange exchange =
                            link.sendDelta(snapshot, signature).applyAnswer();
                    deltaCount += exchange.sent().delta() == null ? 0 : 1;
                    assertThat(exchange.missingRows().stream()).isEmpty();
                    assertThat(link.sendRows(snapshot, signature, new BitSet()).missingRows().stream())
                            .isEmpty();
                }
            }
        }
        Assume.that(deltaCount > 0);
    }

    @Property(seed = "4", tries = 12)
    void rowsOfSeveralBlocksAssembleThePlainPayload(@ForAll("catalogs") Catalog catalog, @ForAll long seed) {
        int rowCount = new SplittableRandom(seed).nextInt(250, 800);
        FeatureSnapshot snapshot =
                new RandomRequest(catalog, rowCount, new RandomRequest.Mix(0.5, 0, 0, 0), seed).getSnapshot();
        try (TrimmedRowCache cache = new TrimmedRowCache(32 << 20, seed)) {
            ReuseLink link = new ReuseLink(cache);
            Assume.that(link.preparePayload(snapshot, catalog.getUnionSignature()) != null);

            assertThat(link.sendUnknownRows(snapshot, catalog.getUnionSignature()).missingRows().stream())
                    .isEmpty();
            Signature wordSignature = Signature.of(catalog.getFeatures().stream()
                    .filter(WordLayout::supportsFeature)
                    .toList());
            if (link.preparePayload(snapshot, wordSignature) != null) {
                assertThat(link.sendUnknownRows(snapshot, wordSignature).missingRows().stream())
                        .isEmpty();
            }
        }
    }

    @Property(seed = "2", tries = 60)
    void estimateIsExactWhenEveryRowIsSampled(@ForAll("catalogs") Catalog catalog, @ForAll long seed) {
        RandomRequest request = new RandomRequest(catalog, 8, new RandomRequest.Mix(0.5, 0, 0, 0), seed);
        Signature signature = selectSignature(catalog, 0.5, seed);
        try (TrimmedRowCache cache = new TrimmedRowCache(TrimmedRowCache.MIN_CAPACITY, seed)) {
            ReusePayload payload = new ReuseLink(cache).preparePayload(request.getSnapshot(), signature);
            Assume.that(payload != null);

            assertThat(payload.estimateRequiredBytes())
                    .isCloseTo(PayloadBuilder.buildPayload(signature, request.getInputs()).length, within(1L));
            assertThat(payload.estimateSize(8)).isEqualTo(payload.getSize(selectAll(8)));
        }
    }

    @Property(seed = "3", tries = 60)
    void corruptPayloadIsRefusedOrAssemblesAWellFormedOne(@ForAll("catalogs") Catalog catalog, @ForAll long seed) {
        FeatureSnapshot snapshot =
                new RandomRequest(catalog, 5, new RandomRequest.Mix(0.5, 0, 0, 0), seed).getSnapshot();
        Signature signature = selectSignature(catalog, 0.3, seed);
        SplittableRandom random = new SplittableRandom(seed);
        try (TrimmedRowCache cache = new TrimmedRowCache(1 << 20, seed)) {
            ReuseLink link = new ReuseLink(cache);
            ReusePayload payload = link.preparePayload(snapshot, signature);
            Assume.that(payload != null);
            ColumnBatch batch = new ColumnBatch(signature, signature);
            int refusedCount = 0;
            for (int attempt = 0; attempt < 200; attempt++) {
                byte[] valid = ReuseLink.writePayload(payload, selectAll(attempt % 2 == 0 ? 5 : 2), 0);
                MemorySegment corrupt = MemorySegment.ofArray(Mutations.mutateBytes(valid, random));
                int rowCount = random.nextInt(8) == 0 ? random.nextInt(-1, 10) : 5;
                try {
                    ReuseDecoder.Result _ = link.decoder.decodePayload(signature, corrupt, rowCount, tiles -> {
                        byte[] assembled = TileReader.rebuildPayload(tiles, Long.SIZE);
                        assertThatCode(() -> batch.wrap(MemorySegment.ofArray(assembled), rowCount))
                                .doesNotThrowAnyException();
                        return new float[0];
                    });
                } catch (TrimfanException e) {
                    refusedCount++;
                }
            }
            assertThat(refusedCount).isBetween(1, 199);
        }
    }
}
