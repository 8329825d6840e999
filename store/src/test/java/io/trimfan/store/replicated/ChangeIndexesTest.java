package io.trimfan.store.replicated;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.change.EntityKey;
import io.trimfan.core.feature.Scope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ChangeIndexesTest {
    @Test
    void boundIsNeverBelowARecordedIndex() {
        Random random = new Random(1);
        ChangeIndexes indexes = new ChangeIndexes();
        Map<Long, Long> expectedIndexes = new HashMap<>();
        for (int step = 1; step < 200_000; step++) {
            long id = random.nextLong(100_000);
            long index = step + random.nextLong(50_000);
            indexes.recordChanges(EntityKey.listKeys(Scope.CANDIDATE, id), index);
            expectedIndexes.merge(id, index, Math::max);
        }

        expectedIndexes.forEach((id, index) -> {
            List<EntityKey> keys = EntityKey.listKeys(Scope.CANDIDATE, id);
            assertThat(indexes.getMaxIndex(keys)).isGreaterThanOrEqualTo(index);
            assertThat(indexes.findChangedAfter(keys, index - 1).get(0)).isTrue();
        });
    }

    @Test
    void oneChangingEntityRaisesNoOtherBound() {
        ChangeIndexes indexes = new ChangeIndexes();
        indexes.recordChanges(EntityKey.listKeys(Scope.CANDIDATE, -1), 8);
        indexes.recordChanges(EntityKey.listKeys(Scope.CANDIDATE, -1), 9);

        assertThat(indexes.getMaxIndex(EntityKey.listKeys(
                        Scope.CANDIDATE, LongStream.range(0, 200_000).toArray())))
                .isZero();
    }
}
