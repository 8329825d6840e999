package io.trimfan.core.reuse;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReuseWarmUpTest {
    @Test
    void requestsCauseHitsAndEvictions() {
        ReuseWarmUp warmUp = new ReuseWarmUp(List.of());
        List<ReuseWarmUp.Request> requests = warmUp.getRequests();
        int roundCount = 10;
        int hitRequestCount = 0;
        try (TrimmedRowCache cache = new TrimmedRowCache(ReuseWarmUp.CACHE_CAPACITY)) {
            ReuseDecoder decoder = new ReuseDecoder(cache);
            for (int round = 0; round < roundCount; round++) {
                for (ReuseWarmUp.Request request : requests) {
                    ReuseDecoder.Result result =
                            decoder.decodePayload(warmUp.getSignature(), request.payload(), request.rowCount());
                    if (result instanceof ReuseDecoder.Assembled assembled && assembled.reusedRowCount() > 0) {
                        hitRequestCount++;
                    }
                }
            }
            assertThat(cache.getStatistics().revolutionCount()).isGreaterThan(2);
        }
        assertThat(hitRequestCount).isGreaterThan(roundCount * requests.size() / 2);
    }

    @Test
    void lastRequestHasARowThatOnlyTheQueryFinds() {
        ReuseWarmUp warmUp = new ReuseWarmUp(List.of());
        ReuseWarmUp.Request first = warmUp.getRequests().getFirst();
        ReuseWarmUp.Request last = warmUp.getRequests().getLast();
        try (TrimmedRowCache cache = new TrimmedRowCache(ReuseWarmUp.CACHE_CAPACITY)) {
            ReuseDecoder decoder = new ReuseDecoder(cache);
            assertThat(decoder.decodePayload(warmUp.getSignature(), first.payload(), first.rowCount()))
                    .isInstanceOf(ReuseDecoder.Assembled.class);

            assertThat(cache.findMissingRows(warmUp.getSignature().getId(), last.query())
                            .get(0))
                    .isFalse();
            assertThat(decoder.decodePayload(warmUp.getSignature(), last.payload(), last.rowCount()))
                    .isEqualTo(new ReuseDecoder.MissingRows(BitSet.valueOf(new long[] {1})));
        }
    }
}
