package io.trimfan.ingest.file;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Streams;
import com.google.common.primitives.Doubles;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Tells whether two paths show which file is newer: by a sequence number, a date that starts with its year, or a time partition. */
final class NameAge {
    private static final Pattern DIGITS = Pattern.compile("\\d+");
    private static final Pattern YEAR = Pattern.compile("(19|20)\\d\\d");
    private static final Pattern YEAR_FIRST_DATE =
            Pattern.compile("(19|20)\\d\\d(\\D\\d\\d?|(0[1-9]|1[0-2])[0-3]\\d)(\\D.*)?");
    private static final Pattern TIME_OF_DAY = Pattern.compile("([01]\\d|2[0-3])[0-5]\\d([0-5]\\d\\d*)?");

    /** A year, a year and month with what follows them, or a Unix time. */
    private static final Pattern TIMESTAMP =
            Pattern.compile("(19|20)\\d\\d((0[1-9]|1[0-2])([0-3]\\d\\d{0,9})?)?|1\\d{9}(\\d{3})?");

    /** A larger number may be a process ID, a random number or a date that starts with its day. */
    private static final Pattern SEQUENCE_NUMBER = Pattern.compile("0*\\d{1,3}");

    /** Partition columns, from the coarsest to the finest. */
    private static final List<String> TIME_UNITS =
            List.of("year", "quarter", "month", "week", "date", "dt", "ds", "day", "hour", "hr", "minute");

    /** Partition columns in which any number ascends with time. */
    private static final Set<String> SEQUENCE_COLUMNS = Set.of("time", "timestamp", "ts", "version", "offset", "batch");

    private NameAge() {}

    /** Whether {@link PathOrder} sorts the two paths by age. */
    static boolean isOrderSignificant(Path firstPath, Path secondPath) {
        List<String> first = Streams.stream(firstPath).map(Path::toString).toList();
        List<String> second = Streams.stream(secondPath).map(Path::toString).toList();
        int index = findMismatch(first, second);
        if (index < 0) {
            return true;
        }
        String name = first.get(index);
        String otherName = second.get(index);
        PartitionValue partition = PartitionValue.parse(name);
        PartitionValue otherPartition = PartitionValue.parse(otherName);
        if (partition != null && otherPartition != null && partition.column().equals(otherPartition.column())) {
            if (partition.text() == null || otherPartition.text() == null) {
                return false;
            }
            String column = normalizeColumn(partition);
            if (SEQUENCE_COLUMNS.contains(column)
                    && Doubles.tryParse(partition.text()) != null
                    && Doubles.tryParse(otherPartition.text()) != null) {
                return true;
            }
            // An entity can move to a lower value of any other column, such as visibility=1 to visibility=0.
            if (!TIME_UNITS.contains(column)
                    && !SEQUENCE_COLUMNS.contains(column)
                    && !YEAR_FIRST_DATE.matcher(partition.text()).matches()) {
                return false;
            }
        }
        return hasSamePattern(name, otherName)
                && showsAge(name, otherName)
                && !isContradictedBelow(first.subList(index, first.size()), second.subList(index, second.size()));
    }

    private static boolean showsAge(String name, String otherName) {
        List<String> numbers = listNumbers(name);
        List<String> otherNumbers = listNumbers(otherName);
        int index = findMismatch(numbers, otherNumbers);
        if (index < 0) {
            return false;
        }
        boolean followsYear = numbers.subList(0, index).stream().anyMatch(TIMESTAMP.asMatchPredicate());
        if (!isOrdinal(numbers.get(index), followsYear) || !isOrdinal(otherNumbers.get(index), followsYear)) {
            return false;
        }
        // Only a leading year shows that the first number outweighs the later ones, which it does not in 31-01-2027.
        int direction = compareNumbers(numbers.get(index), otherNumbers.get(index));
        boolean startsWithYear = TIMESTAMP.matcher(numbers.get(index)).matches()
                || (followsYear
                        && numbers.subList(index, numbers.size()).stream().noneMatch(YEAR.asMatchPredicate()));
        return direction != 0 && (startsWithYear || !hasOppositeNumber(name, otherName, direction));
    }

    /** Whether a coarser unit follows the first names, as in {@code 31/01/2027}, and a later number has the other order. */
    private static boolean isContradictedBelow(List<String> names, List<String> otherNames) {
        List<String> numbers = listNumbers(names.getFirst());
        List<String> otherNumbers = listNumbers(otherNames.getFirst());
        int numberIndex = findMismatch(numbers, otherNumbers);
        int direction = compareNumbers(numbers.get(numberIndex), otherNumbers.get(numberIndex));
        boolean hasYear = numbers.stream().anyMatch(TIMESTAMP.asMatchPredicate());
        int unitIndex = findUnitIndex(names.getFirst());
        boolean hasCoarserUnit = false;
        boolean hasOppositeNumber = false;
        for (int index = 1; index < Math.min(names.size(), otherNames.size()); index++) {
            String name = names.get(index);
            if (hasSamePattern(name, otherNames.get(index))) {
                int laterUnitIndex = findUnitIndex(name);
                hasCoarserUnit |= (laterUnitIndex >= 0 && laterUnitIndex < unitIndex)
                        || listNumbers(name).stream().anyMatch(TIMESTAMP.asMatchPredicate());
                hasOppositeNumber |= hasOppositeNumber(name, otherNames.get(index), direction);
            }
        }
        return !hasYear && hasCoarserUnit && hasOppositeNumber;
    }

    private static boolean isOrdinal(String number, boolean followsYear) {
        return SEQUENCE_NUMBER.matcher(number).matches()
                || TIMESTAMP.matcher(number).matches()
                || (followsYear && TIME_OF_DAY.matcher(number).matches());
    }

    private static boolean hasOppositeNumber(String name, String otherName, int direction) {
        return Streams.zip(listNumbers(name).stream(), listNumbers(otherName).stream(), NameAge::compareNumbers)
                .anyMatch(laterDirection -> laterDirection == -direction);
    }

    private static int findUnitIndex(String name) {
        PartitionValue partition = PartitionValue.parse(name);
        return partition == null ? -1 : TIME_UNITS.indexOf(normalizeColumn(partition));
    }

    private static String normalizeColumn(PartitionValue partition) {
        return CharMatcher.is('_').trimFrom(ColumnResolver.normalizeName(partition.column()));
    }

    private static boolean hasSamePattern(String name, String otherName) {
        return DIGITS.matcher(decodeName(name))
                .replaceAll("0")
                .equals(DIGITS.matcher(decodeName(otherName)).replaceAll("0"));
    }

    // The escapes in a partition's time, such as %3A for a colon, have digits.
    private static String decodeName(String name) {
        PartitionValue partition = PartitionValue.parse(name);
        return partition == null ? name : partition.column() + "=" + partition.text();
    }

    private static List<String> listNumbers(String name) {
        return DIGITS.matcher(decodeName(name))
                .results()
                .map(MatchResult::group)
                .toList();
    }

    private static int compareNumbers(String number, String otherNumber) {
        return new BigInteger(number).compareTo(new BigInteger(otherNumber));
    }

    /** Returns the first index at which both lists have an element and differ, or -1. */
    private static int findMismatch(List<String> first, List<String> second) {
        return IntStream.range(0, Math.min(first.size(), second.size()))
                .filter(index -> !first.get(index).equals(second.get(index)))
                .findFirst()
                .orElse(-1);
    }
}
