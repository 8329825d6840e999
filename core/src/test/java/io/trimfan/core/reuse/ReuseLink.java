package io.trimfan.core.reuse;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.reuse.ReuseDecoder.Assembled;
import io.trimfan.core.reuse.ReuseDecoder.MissingRows;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.Projection;
import io.trimfan.core.snapshot.Projector;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;

/** One root thread connected to one leaf thread. */
final class ReuseLink {
    final ReuseDecoder decoder;

    private final TrimmedRowCache cache;
    private final Projector projector = new Projector();
    private final ReuseEncoder encoder = new ReuseEncoder();

    ReuseLink(TrimmedRowCache cache) {
        this.cache = cache;
        decoder = new ReuseDecoder(cache);
    }

    static BitSet selectAll(int rowCount) {
        BitSet rows = new BitSet();
        rows.set(0, rowCount);
        return rows;
    }

    ReusePayload preparePayload(FeatureSnapshot snapshot, Signature signature) {
        return encoder.preparePayload(projector.project(snapshot, signature));
    }

    /** Returns the rows that the leaf's answer to a query names. */
    BitSet sendQuery(FeatureSnapshot snapshot, Signature signature) {
        MemorySegment query = MemorySegment.ofArray(new byte[RowQuery.getSize(snapshot)]);
        RowQuery.write(snapshot, query);
        return preparePayload(snapshot, signature).toRows(cache.findMissingRows(signature.getId(), query));
    }

    static byte[] writePayload(ReusePayload payload, BitSet inlineRows) {
        byte[] bytes = new byte[payload.getSharedSize() + payload.getInlineSize(inlineRows)];
        Arrays.fill(bytes, (byte) 0xA5);
        payload.writeInlinePart(inlineRows, MemorySegment.ofArray(bytes).asSlice(payload.getSharedSize()));
        payload.writeSharedPart(MemorySegment.ofArray(bytes));
        return bytes;
    }

    /** Returns the rows that the leaf lacks. If there are none, asserts that it assembled the plain payload. */
    BitSet sendPayload(FeatureSnapshot snapshot, Signature signature, BitSet inlineRows) {
        ReusePayload payload = preparePayload(snapshot, signature);
        byte[] bytes = writePayload(payload, inlineRows);
        payload.release();
        Projection plain = projector.project(snapshot, signature);
        return switch (decoder.decodePayload(signature, MemorySegment.ofArray(bytes), plain.getRowCount())) {
            case MissingRows(BitSet rows) -> {
                assertThat(rows.isEmpty() || rows.intersects(inlineRows)).isFalse();
                yield rows;
            }
            case Assembled assembled -> {
                byte[] expected = new byte[plain.getPayloadSize()];
                plain.writePayload(MemorySegment.ofArray(expected));
                assertThat(assembled.payload().toArray(JAVA_BYTE)).isEqualTo(expected);
                yield new BitSet();
            }
        };
    }
}
