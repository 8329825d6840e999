package io.trimfan.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.Json;
import io.trimfan.core.feature.Scope;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowWriteTest {
    @Test
    void jsonKeepsEveryRowAndAbbreviatesALoad() {
        RowWrite load =
                new RowWrite(Scope.CANDIDATE, IntStream.range(500, 1000).toArray(), new int[500], 7, null, 1, null);
        RowWrite update = new RowWrite(
                Scope.CANDIDATE,
                new int[] {4, 6, 5},
                new int[] {0, 2, 1},
                9,
                "added",
                Double.POSITIVE_INFINITY,
                new RowWrite.Expiry(2, 3));
        for (RowWrite write : List.of(load, update)) {
            assertThat(Json.parse(Json.toBytes(write), RowWrite.class, "write"))
                    .usingRecursiveComparison()
                    .isEqualTo(write);
        }
        assertThat(Json.toBytes(load)).hasSizeLessThan(150);
    }
}
