package io.trimfan.ingest.file;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import com.google.common.primitives.Doubles;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The order in which the files of a directory are read, which decides the row that a repeated ID keeps. Numbers compare
 * by value, so {@code day=10} follows {@code day=9} and {@code part-10} follows {@code part-9}.
 */
final class PathOrder {
    private static final Pattern DIGITS = Pattern.compile("\\d+");
    private static final Pattern UUID = Pattern.compile("\\p{XDigit}{8}(-?\\p{XDigit}{4}){3}-?\\p{XDigit}{12}");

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

    private record NamePair(String first, String second) {}

    private PathOrder() {}

    /**
     * Whether the order of two paths says which is newer: the first names that differ do so only in their numbers, or one
     * is a null partition. Random names, as pandas and Spark give to appended files, also differ in letters.
     */
    static boolean isOrderSignificant(Path first, Path second) {
        return findDifferentNames(first, second).stream()
                .allMatch(names -> maskNumbers(names.first).equals(maskNumbers(names.second))
                        || isNullPartition(names.first)
                        || isNullPartition(names.second));
    }

    /**
     * Whether a shell wildcard that lists {@code first} before {@code second} may have put the newer file first: their
     * names are random, or their numbers descend, as in {@code part-10 part-9}.
     */
    static boolean isAlphabeticalOrderMisleading(Path first, Path second) {
        if (isOrderSignificant(first, second)) {
            return !sortPaths(List.of(first, second)).getFirst().equals(first);
        }
        return findDifferentNames(first, second).stream()
                .anyMatch(names -> UUID.matcher(names.first).find()
                        && UUID.matcher(names.second).find());
    }

    private static Optional<NamePair> findDifferentNames(Path first, Path second) {
        return IntStream.range(0, Math.min(first.getNameCount(), second.getNameCount()))
                .mapToObj(index -> new NamePair(
                        first.getName(index).toString(), second.getName(index).toString()))
                .filter(names -> !names.first.equals(names.second))
                .findFirst();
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
