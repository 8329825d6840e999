package io.trimfan.ingest.file;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.collect.Comparators;
import com.google.common.collect.Streams;
import com.google.common.primitives.Doubles;
import java.nio.file.Path;
import java.text.Collator;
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
    private static final CharMatcher LETTER_OR_DIGIT =
            CharMatcher.inRange('a', 'z').or(CharMatcher.inRange('0', '9'));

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

    /** Whether the names show that {@code second} is newer than {@code first}. Both orders must agree, unlike for {@code version=1.9} and {@code version=1.10}. */
    static boolean isOlderByName(Path first, Path second) {
        return NameAge.isOlder(first, second)
                && sortPaths(List.of(first, second)).getFirst().equals(first);
    }

    /**
     * Whether one shell wildcard may have listed {@code first} before {@code second}. The shell's locale decides the rank of
     * letter case, punctuation and accents, and may ignore them.
     */
    static boolean mayBeWildcardOrder(Path first, Path second) {
        if (first.isAbsolute() != second.isAbsolute() || first.equals(second)) {
            return false;
        }
        String firstText = Ascii.toLowerCase(first.toString());
        String secondText = Ascii.toLowerCase(second.toString());
        CharMatcher punctuation = CharMatcher.ascii().and(LETTER_OR_DIGIT.negate());
        return first.compareTo(second) < 0
                || mayAscend(firstText, secondText)
                || mayAscend(punctuation.removeFrom(firstText), punctuation.removeFrom(secondText))
                || Collator.getInstance().compare(firstText, secondText) < 0;
    }

    private static boolean mayAscend(String first, String second) {
        int index = Strings.commonPrefix(first, second).length();
        if (index == first.length() || index == second.length()) {
            return first.length() <= second.length();
        }
        char character = first.charAt(index);
        char otherCharacter = second.charAt(index);
        if (LETTER_OR_DIGIT.matches(character) && CharMatcher.ascii().matches(otherCharacter)) {
            // No locale ranks punctuation after letters and digits.
            return LETTER_OR_DIGIT.matches(otherCharacter) && character < otherCharacter;
        }
        return true;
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
