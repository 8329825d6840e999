package io.trimfan.ingest.file;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import com.google.common.primitives.Doubles;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The order in which the files of a directory are read, which decides the row that a repeated ID keeps. Numbers compare
 * by value, so {@code day=10} follows {@code day=9} and {@code part-10} follows {@code part-9}.
 */
final class PathOrder {
    private static final Pattern DIGITS = Pattern.compile("\\d+");

    /** The sort key of one file or directory name. {@code number} is a partition's value, or else infinite. */
    private record NameKey(String prefix, double number, String text) {
        static final Comparator<NameKey> ORDER = Comparator.comparing(NameKey::prefix)
                .thenComparingDouble(NameKey::number)
                .thenComparing(NameKey::text);

        static NameKey of(Path name) {
            String text = DIGITS.matcher(name.toString()).replaceAll(digits -> prependLength(digits.group()));
            PartitionValue partition = PartitionValue.parse(name.toString());
            if (partition == null) {
                return new NameKey(text, Double.POSITIVE_INFINITY, text);
            }
            if (partition.text() == null) {
                return new NameKey(partition.column(), Double.NEGATIVE_INFINITY, text);
            }
            Double number = Doubles.tryParse(partition.text());
            return new NameKey(partition.column(), number == null ? Double.POSITIVE_INFINITY : number, text);
        }

        /** Makes the order of two runs of digits as text equal to their order as numbers. */
        private static String prependLength(String digits) {
            String significantDigits = CharMatcher.is('0').trimLeadingFrom(digits);
            return "%03d%s".formatted(significantDigits.length(), significantDigits);
        }
    }

    private PathOrder() {}

    /**
     * Whether the order of two paths says which is newer: the first names that differ do so only in their numbers, or one
     * is a null partition. Random names, as pandas and Spark give to appended files, also differ in letters.
     */
    static boolean isOrderSignificant(Path first, Path second) {
        for (int index = 0; index < Math.min(first.getNameCount(), second.getNameCount()); index++) {
            String firstName = first.getName(index).toString();
            String secondName = second.getName(index).toString();
            if (!firstName.equals(secondName)) {
                return maskNumbers(firstName).equals(maskNumbers(secondName))
                        || isNullPartition(firstName)
                        || isNullPartition(secondName);
            }
        }
        return true;
    }

    private static String maskNumbers(String name) {
        PartitionValue partition = PartitionValue.parse(name);
        boolean isNumber = partition != null && partition.text() != null && Doubles.tryParse(partition.text()) != null;
        return isNumber
                ? name.substring(0, name.indexOf('=')) + "=0"
                : DIGITS.matcher(name).replaceAll("0");
    }

    private static boolean isNullPartition(String name) {
        PartitionValue partition = PartitionValue.parse(name);
        return partition != null && partition.text() == null;
    }

    static List<Path> sortPaths(List<Path> paths) {
        Comparator<Iterable<NameKey>> keyOrder = Comparators.lexicographical(NameKey.ORDER);
        return paths.stream()
                .map(path -> Map.entry(Streams.stream(path).map(NameKey::of).toList(), path))
                .sorted(Map.Entry.<List<NameKey>, Path>comparingByKey(keyOrder).thenComparing(Map.Entry::getValue))
                .map(Map.Entry::getValue)
                .toList();
    }
}
