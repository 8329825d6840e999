package io.trimfan.storeserver.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.feature.Scope;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class EntityCacheTest {
    @AutoClose
    private final EntityCache cache = new EntityCache(2L * CacheSegment.BYTES);

    @ParameterizedTest
    @CsvSource({"1, 1000, 2000, true", "2, 10000, 2000, false", "3, 60000, 10, false", "4, 500, 20000, false"})
    void returnsOnlyTheLastValueAndEvictsOnlyWhenFull(long seed, int keyCount, int maxValueBytes, boolean fits) {
        SplittableRandom random = new SplittableRandom(seed);
        byte[][] expectedValues = new byte[keyCount][];
        int hitCount = 0;
        int missCount = 0;
        for (int step = 0; step < 50_000; step++) {
            int writtenIndex = random.nextInt(keyCount);
            byte[] value = new byte[random.nextInt(10) == 0 ? 0 : random.nextInt(maxValueBytes)];
            random.nextBytes(value);
            cache.writeValue(createKey(writtenIndex), value);
            expectedValues[writtenIndex] = value.length == 0 ? null : value;

            int readIndex = random.nextInt(keyCount);
            byte[] actual = cache.findValue(createKey(readIndex));
            if (actual != null) {
                assertThat(actual).isEqualTo(expectedValues[readIndex]);
                hitCount++;
            } else if (expectedValues[readIndex] != null) {
                missCount++;
            }
        }
        assertThat(hitCount).isGreaterThan(5000);
        assertThat(missCount == 0).isEqualTo(fits);
    }

    @Test
    void aValueThatWasReadBeforeADeletionIsNotCached() {
        byte[] key = createKey(7);
        long writeCount = cache.getWriteCount(key);
        cache.writeValue(key, new byte[0]);

        cache.fillValue(key, new byte[] {1}, writeCount);
        assertThat(cache.findValue(key)).isNull();

        cache.fillValue(key, new byte[] {2}, cache.getWriteCount(key));
        assertThat(cache.findValue(key)).containsExactly(2);
    }

    /** Each ID occurs in both scopes. */
    private static byte[] createKey(int index) {
        return Keys.ofEntity(index % 2 == 0 ? Scope.USER : Scope.CANDIDATE, index / 2);
    }
}
