package io.trimfan.model.tree;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import io.trimfan.model.tree.InputEncoding.CategoryCodes;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CategoryCodesTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 7, 8, 1000})
    void lookupEqualsTheMap(int categoryCount) {
        SplittableRandom random = new SplittableRandom(categoryCount);
        Map<Long, Integer> codeByCategory = new HashMap<>();
        while (codeByCategory.size() < categoryCount) {
            codeByCategory.putIfAbsent(
                    random.nextBoolean() ? random.nextLong() : random.nextLong(-500, 500), codeByCategory.size());
        }
        CategoryCodes codes = new CategoryCodes(ImmutableMap.copyOf(codeByCategory));

        LongStream.concat(codeByCategory.keySet().stream().mapToLong(Long::longValue), LongStream.range(-1000, 1000))
                .forEach(value -> assertThat((Double) codes.encodeLong(value, Precision.FLOAT32))
                        .isEqualTo(Double.valueOf(
                                codeByCategory.containsKey(value) ? codeByCategory.get(value) : Double.NaN)));
    }

    @Test
    void equalityIgnoresTheOrderOfCategories() {
        assertThat(new CategoryCodes(ImmutableMap.of(5L, 0, 13L, 1, -2L, 2)))
                .isEqualTo(new CategoryCodes(ImmutableMap.of(-2L, 2, 13L, 1, 5L, 0)))
                .hasSameHashCodeAs(new CategoryCodes(ImmutableMap.of(-2L, 2, 13L, 1, 5L, 0)))
                .isNotEqualTo(new CategoryCodes(ImmutableMap.of(5L, 1, 13L, 0, -2L, 2)));
    }
}
