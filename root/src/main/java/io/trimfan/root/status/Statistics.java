package io.trimfan.root.status;

import com.google.common.math.Stats;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Statistics of a figure that some elements lack. Each is null if all do. */
final class Statistics {
    private Statistics() {}

    static <T> @Nullable Double computeMean(Collection<T> elements, Function<T, @Nullable Double> figure) {
        List<Double> values = listSortedValues(elements, figure);
        return values.isEmpty() ? null : Stats.meanOf(values);
    }

    /** Of two middle values, returns the lower. */
    static <T> @Nullable Double computeMedian(Collection<T> elements, Function<T, @Nullable Double> figure) {
        List<Double> values = listSortedValues(elements, figure);
        return values.isEmpty() ? null : values.get((values.size() - 1) / 2);
    }

    private static <T> List<Double> listSortedValues(Collection<T> elements, Function<T, @Nullable Double> figure) {
        return elements.stream().map(figure).filter(Objects::nonNull).sorted().toList();
    }
}
