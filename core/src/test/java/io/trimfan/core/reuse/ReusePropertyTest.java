package io.trimfan.core.reuse;

import static io.trimfan.core.testing.FeatureArbitraries.selectSignature;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnBatch;
import io.trimfan.core.column.PayloadBuilder;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.testing.FeatureProviders;
import io.trimfan.core.testing.Mutations;
import io.trimfan.core.testing.RandomRequest;
import io.trimfan.core.testing.RandomRequest.Mix;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.SplittableRandom;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ReusePropertyTest implements FeatureProviders {
    @Property(seed = "1", tries = 200)
    void secondAttemptAssemblesThePlainPayload(
            @ForAll("catalogs") Catalog catalog,
            @ForAll("rowCounts") int rowCount,
            @ForAll("mixes") Mix mix,
            @ForAll long seed) {
        FeatureSnapshot snapshot = new RandomRequest(catalog, rowCount, mix, seed).getSnapshot();
        SplittableRandom random = new SplittableRandom(seed);
        int eligibleCount = 0;
        try (TrimmedRowCache cache = new TrimmedRowCache(32 << 20)) {
            ReuseLink link = new ReuseLink(cache);
            for (double fraction : new double[] {0.05, 0.3, 0.9, 1}) {
                Signature signature = selectSignature(catalog, fraction, random.nextLong());
                if (link.preparePayload(snapshot, signature) != null) {
                    eligibleCount++;
                    BitSet inlineRows = BitSet.valueOf(random.longs(4).toArray());
                    BitSet missingRows = link.sendPayload(snapshot, signature, inlineRows);
                    assertThat(link.sendPayload(snapshot, signature, missingRows).stream())
                            .isEmpty();
                    assertThat(link.sendPayload(snapshot, signature, new BitSet()).stream())
                            .isEmpty();
                }
            }
        }
        Assume.that(eligibleCount > 0);
    }

    @Property(seed = "4", tries = 100)
    void queryNamesTheRowsThatMustBeInline(@ForAll("catalogs") Catalog catalog, @ForAll long seed) {
        FeatureSnapshot snapshot = new RandomRequest(catalog, 70, new Mix(0.5, 0.05, 0, 0), seed).getSnapshot();
        Signature signature = selectSignature(catalog, 0.5, seed);
        try (TrimmedRowCache cache = new TrimmedRowCache(32 << 20)) {
            ReuseLink link = new ReuseLink(cache);
            ReusePayload payload = link.preparePayload(snapshot, signature);
            Assume.that(payload != null);
            assertThat(link.sendQuery(snapshot, signature)).isEqualTo(ReuseLink.selectAll(payload.getRowCount()));
            BitSet missingRows = link.sendPayload(snapshot, signature, BitSet.valueOf(new long[] {seed}));
            assertThat(link.sendQuery(snapshot, signature)).isEqualTo(missingRows);
        }
    }

    @Property(seed = "5", tries = 50)
    void payloadOutlivesLaterProjections(@ForAll("catalogs") Catalog catalog, @ForAll long seed) {
        FeatureSnapshot first = new RandomRequest(catalog, 9, new Mix(0.5, 0, 0, 0), seed).getSnapshot();
        FeatureSnapshot second = new RandomRequest(catalog, 9, new Mix(0.5, 0, 0, 0), seed + 1).getSnapshot();
        Signature signature = catalog.getUnionSignature();
        BitSet allRows = ReuseLink.selectAll(9);
        try (TrimmedRowCache cache = new TrimmedRowCache(1 << 20)) {
            ReuseLink link = new ReuseLink(cache);
            ReusePayload payload = link.preparePayload(first, signature);
            Assume.that(payload != null);
            link.sendPayload(second, signature, allRows);
            assertThat(ReuseLink.writePayload(payload, allRows))
                    .isEqualTo(ReuseLink.writePayload(link.preparePayload(first, signature), allRows));
        }
    }

    @Property(seed = "2", tries = 60)
    void estimateIsExactWhenEveryRowIsSampled(@ForAll("catalogs") Catalog catalog, @ForAll long seed) {
        RandomRequest request = new RandomRequest(catalog, 16, new Mix(0.5, 0, 0, 0), seed);
        Signature signature = selectSignature(catalog, 0.5, seed);
        try (TrimmedRowCache cache = new TrimmedRowCache(TrimmedRowCache.MIN_CAPACITY)) {
            ReusePayload payload = new ReuseLink(cache).preparePayload(request.getSnapshot(), signature);
            Assume.that(payload != null);
            assertThat(payload.estimateRequiredBytes())
                    .isCloseTo(PayloadBuilder.buildPayload(signature, request.getInputs()).length, within(1L));
        }
    }

    @Property(seed = "3", tries = 60)
    void corruptPayloadIsRefusedOrAssemblesAWellFormedOne(@ForAll("catalogs") Catalog catalog, @ForAll long seed) {
        FeatureSnapshot snapshot = new RandomRequest(catalog, 5, new Mix(0.5, 0, 0, 0), seed).getSnapshot();
        Signature signature = selectSignature(catalog, 0.3, seed);
        SplittableRandom random = new SplittableRandom(seed);
        try (TrimmedRowCache cache = new TrimmedRowCache(1 << 20)) {
            ReuseLink link = new ReuseLink(cache);
            ReusePayload payload = link.preparePayload(snapshot, signature);
            Assume.that(payload != null);
            byte[] valid = ReuseLink.writePayload(payload, ReuseLink.selectAll(5));
            ColumnBatch batch = new ColumnBatch(signature, signature);
            int refusedCount = 0;
            for (int attempt = 0; attempt < 200; attempt++) {
                MemorySegment corrupt = MemorySegment.ofArray(Mutations.mutateBytes(valid, random));
                int rowCount = random.nextInt(8) == 0 ? random.nextInt(-1, 10) : 5;
                ReuseDecoder.Result result;
                try {
                    result = link.decoder.decodePayload(signature, corrupt, rowCount);
                } catch (TrimfanException e) {
                    refusedCount++;
                    continue;
                }
                if (result instanceof ReuseDecoder.Assembled assembled) {
                    batch.wrap(assembled.payload(), rowCount);
                }
            }
            assertThat(refusedCount).isBetween(1, 199);
        }
    }
}
