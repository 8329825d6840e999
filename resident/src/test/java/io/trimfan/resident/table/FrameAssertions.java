package io.trimfan.resident.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.ColumnTile;
import io.trimfan.core.column.PayloadBuilder;
import io.trimfan.core.column.WordBatch;
import io.trimfan.resident.warmup.SampleRow;
import java.util.List;

/** Compares what a scorer reads from a resident payload with the plain payload of the same rows. */
final class FrameAssertions {
    private FrameAssertions() {}

    static void assertFrameMatches(
            ResidentDecoder decoder, Signature signature, List<RowTable> tables, List<SampleRow> rows) {
        assertThat(decodeAndCompare(decoder, signature, tables, rows)).isTrue();
    }

    static void assertFrameIsRefused(
            ResidentDecoder decoder, Signature signature, List<RowTable> tables, List<SampleRow> rows) {
        assertThat(decoder.decodePayload(signature, tables, SampleRow.buildPayload(signature, rows), rows.size(), _ -> {
                    throw new AssertionError("the scorer was called");
                }))
                .isNull();
    }

    /** Returns false if the decoder refuses the frame. */
    static boolean decodeAndCompare(
            ResidentDecoder decoder, Signature signature, List<RowTable> tables, List<SampleRow> rows) {
        byte[] expected = PayloadBuilder.buildPayload(
                signature, rows.stream().map(SampleRow::values).toList());
        ResidentDecoder.Scored scored = decoder.decodePayload(
                signature, tables, SampleRow.buildPayload(signature, rows), rows.size(), batch -> {
                    for (int tileRowCount : new int[] {64, ColumnTile.MAX_ROW_COUNT}) {
                        assertThat(rows.isEmpty() ? new byte[0] : TileReader.rebuildPayload(batch, tileRowCount))
                                .isEqualTo(expected);
                        WordAssertions.assertWordsEqualPayload((WordBatch) batch, expected);
                    }
                    return new float[rows.size()];
                });
        if (scored != null) {
            assertThat(scored.requiredBytes()).isEqualTo(expected.length);
            assertThat((long) scored.residentRowCount())
                    .isEqualTo(rows.stream().filter(row -> row.ordinal() >= 0).count());
        }
        return scored != null;
    }
}
