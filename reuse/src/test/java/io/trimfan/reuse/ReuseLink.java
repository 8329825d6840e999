package io.trimfan.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.column.TiledBatch;
import io.trimfan.core.column.WordBatch;
import io.trimfan.core.column.WordLayout;
import io.trimfan.core.snapshot.FeatureSnapshot;
import io.trimfan.core.snapshot.Projection;
import io.trimfan.core.snapshot.Projector;
import io.trimfan.reuse.leaf.ReuseDecoder;
import io.trimfan.reuse.leaf.TrimmedRowCache;
import io.trimfan.reuse.root.CacheMirror;
import io.trimfan.reuse.root.CacheMirrors;
import io.trimfan.reuse.root.DeltaWriter;
import io.trimfan.reuse.root.KeySource;
import io.trimfan.reuse.root.ReuseEncoder;
import io.trimfan.reuse.root.ReusePayload;
import io.trimfan.reuse.root.RowDelta;
import io.trimfan.reuse.root.SentRows;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/** One root thread connected to one leaf thread. */
final class ReuseLink {
    private static final float[] NO_SCORES = {};

    final ReuseDecoder decoder;
    final CacheMirrors mirrors;
    /** Returns the keys of each frame. */
    Supplier<KeySource> keySourceFactory = () -> KeySource.REVISIONS;

    private final Projector projector = new Projector();
    private final ReuseEncoder encoder = new ReuseEncoder();

    /** A frame that the leaf has answered, and whose answer the root has yet to read. */
    record Exchange(SentRows sent, CacheReport report, BitSet missingRows) {
        Exchange applyAnswer() {
            sent.applyAnswer(report, missingRows);
            return this;
        }
    }

    ReuseLink(TrimmedRowCache cache) {
        this(cache, new CacheMirrors(1 << 20, 0));
    }

    ReuseLink(TrimmedRowCache cache, CacheMirrors mirrors) {
        decoder = new ReuseDecoder(cache);
        this.mirrors = mirrors;
    }

    static BitSet selectAll(int rowCount) {
        BitSet rows = new BitSet();
        rows.set(0, rowCount);
        return rows;
    }

    static byte[] writePayload(ReusePayload payload, BitSet inlineRows, long position) {
        byte[] bytes = new byte[(int) payload.getSize(inlineRows)];
        Arrays.fill(bytes, (byte) 0xA5);
        payload.writePayload(inlineRows, position, MemorySegment.ofArray(bytes));
        return bytes;
    }

    /** A scorer that loads every tile, and reads none. */
    static float[] loadTiles(TiledBatch batch) {
        for (int row = 0; row < batch.getRowCount(); ) {
            row += batch.loadTile(row, ColumnTile.MAX_ROW_COUNT).getRowCount();
        }
        return NO_SCORES;
    }

    ReusePayload preparePayload(FeatureSnapshot snapshot, Signature signature) {
        return encoder.preparePayload(projector.project(snapshot, signature), keySourceFactory.get());
    }

    BitSet findUnknownRows(FeatureSnapshot snapshot, Signature signature) {
        return getMirror(signature)
                .findUnknownRows(preparePayload(snapshot, signature).getKeys());
    }

    /** Sends the rows that the mirror does not know of. */
    Exchange sendUnknownRows(FeatureSnapshot snapshot, Signature signature) {
        return sendRows(snapshot, signature, findUnknownRows(snapshot, signature));
    }

    /** Like {@link #sendUnknownRows}, with a delta of the rows that the leaf can derive. */
    Exchange sendDelta(FeatureSnapshot snapshot, Signature signature) {
        BitSet rows = findUnknownRows(snapshot, signature);
        ReusePayload payload = preparePayload(snapshot, signature);
        RowDelta delta = getMirror(signature)
                .findDelta(payload.getKeys(), rows, base -> encoder.findBaseKeys(payload, base, KeySource.REVISIONS));
        if (delta != null) {
            rows.andNot(delta.rows());
        }
        return sendRows(snapshot, signature, rows, delta);
    }

    Exchange sendRows(FeatureSnapshot snapshot, Signature signature, BitSet rows) {
        return sendRows(snapshot, signature, rows, null);
    }

    byte[] writeDelta(ReusePayload payload, RowDelta delta) {
        DeltaWriter writer = encoder.prepareDelta(payload, delta.addedFeatures());
        byte[] bytes = new byte[(int) writer.getSize(delta)];
        writer.writeDelta(delta, MemorySegment.ofArray(bytes));
        return bytes;
    }

    /** Unless the leaf lacks rows, asserts that it assembled exactly the plain payload. */
    Exchange sendRows(FeatureSnapshot snapshot, Signature signature, BitSet rows, RowDelta delta) {
        ReusePayload payload = preparePayload(snapshot, signature);
        BitSet inlineRows = rows.get(0, payload.getKeys().getRowCount());
        inlineRows.or(payload.getKeys().getUncacheableRows());
        SentRows sent =
                getMirror(signature).recordFrame(payload.getKeys(), findUnknownRows(snapshot, signature), inlineRows);
        byte[] bytes = writePayload(payload, inlineRows, sent.position());
        if (delta != null) {
            sent = sent.withDelta(delta);
            bytes = Bytes.concat(bytes, writeDelta(payload, delta));
        }
        Projection plain = projector.project(snapshot, signature);
        List<byte[]> assembled = new ArrayList<>();
        ReuseDecoder.Result result =
                decoder.decodePayload(signature, MemorySegment.ofArray(bytes), plain.getRowCount(), batch -> {
                    assembled.add(TileReader.rebuildPayload(batch, batch.getPreferredTileRowCount()));
                    if (WordLayout.supportsSignature(signature)) {
                        WordAssertions.assertWordsEqualPayload((WordBatch) batch, assembled.getFirst());
                    }
                    assembled.add(TileReader.rebuildPayload(batch, ColumnTile.MAX_ROW_COUNT));
                    if (batch.getRowCount() > 0) {
                        // An interrupted shadow frame ends after some of its tiles, which must not affect the next.
                        var _ = batch.loadTile(0, Long.SIZE);
                    }
                    return new float[0];
                });
        BitSet missingRows = new BitSet();
        if (result instanceof ReuseDecoder.Scored scored) {
            // The plain payload has one bit set for all scopes, so it rounds differently.
            assertThat(scored.requiredBytes()).isBetween(plain.getRequiredBytes() - 1L, plain.getRequiredBytes() + 1L);
            assertThat(payload.getMinRequiredBytes(inlineRows)).isLessThanOrEqualTo(scored.requiredBytes());
            byte[] expected = new byte[plain.getPayloadSize()];
            plain.writePayload(MemorySegment.ofArray(expected));
            assertThat(assembled.stream().map(actual -> Arrays.mismatch(actual, expected)))
                    .as("first offset that differs from the plain payload, at each tile size")
                    .containsExactly(-1, -1);
        } else {
            assertThat(assembled).isEmpty();
            missingRows = ((ReuseDecoder.MissingRows) result).rows();
            assertThat(missingRows.isEmpty() || missingRows.intersects(inlineRows))
                    .isFalse();
        }
        // The next frame is another request's, which looks its rows up again.
        encoder.releaseSnapshot();
        return new Exchange(sent, result.report(), missingRows);
    }

    CacheMirror getMirror(Signature signature) {
        return mirrors.getMirror("p0", "leaf", signature, 0);
    }
}
