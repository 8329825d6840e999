package io.trimfan.ingest.file;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.collect.Streams;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells whether two paths show which file is newer: by a timestamp that starts with its year, or by one sequence number. */
final class NameAge {
    private static final Pattern DIGITS = Pattern.compile("\\d+");
    private static final Pattern NUMBER_WITH_EXTENSION = Pattern.compile("\\d+(\\.\\D.*)?");
    private static final String MONTH = "(0?[1-9]|1[0-2])";
    private static final String DAY = "(0?[1-9]|[12]\\d|3[01])";
    private static final String TIME_OF_DAY =
            "([-_ T.](([01]\\d|2[0-3])(([-_:.]?[0-5]\\d){1,2}(\\d{3}){0,3})?|\\d([-_:.][0-5]\\d){0,2}))?";
    private static final Pattern UTC_OFFSET =
            Pattern.compile("\\+\\d\\d(:?\\d\\d)?|(?<=(:\\d\\d|T\\d{4,6})(\\.\\d{1,9})?)-\\d\\d(:?\\d\\d)?"
                    + "|(?<=\\d |T\\d\\d-\\d\\d(-\\d\\d)?)-\\d\\d:?\\d\\d(?!\\d)");
    /** After a timestamp, whatever separators that has, and after its fraction or the name of its reference zone. */
    private static final Pattern NEGATIVE_UTC_OFFSET = Pattern.compile(
            "(?:[_.,]\\d{3,9})?(?:[-_ .]?(?i:GMT|UTC))?(?<offset>_?-(0[1-9]|1[0-2])\\D?(00|30|45))(?!\\d)");

    /** It may as well be a sequence number. */
    private static final Pattern NEGATIVE_HOURS = Pattern.compile("-(?<hours>\\d\\d?)(00)?(?!\\d)");

    private static final Pattern TWELVE_HOUR_CLOCK = Pattern.compile("(?i)\\d[\\h_.-]?[ap]\\.?m(?![a-z])");
    private static final Pattern MONTH_NAME =
            Pattern.compile("(?i)(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec).*");

    /** Log rotation gives the older file the higher number. */
    private static final Pattern ROTATED_NAME = Pattern.compile(
            "(?i)\\.(csv|tsv|jsonl?|ndjson|txt|log|parquet|gz|zst)\\.\\d+(\\.\\D+)?$|\\.[a-z]+\\.\\d+(\\.gz|\\.zst)?$");

    /** A year, optionally with the finer units, or a Unix time. In {@code top2000-01-02-27}, the year is 27. */
    private static final Pattern TIMESTAMP = Pattern.compile("(?<!\\d)((19|20)\\d\\d("
            + "(?<separator>[-_./])(?!(\\d\\d?\\k<separator>){2}(2[4-9]|[3-9]\\d)(?!\\d))"
            + MONTH + "(\\k<separator>" + DAY + TIME_OF_DAY + ")?"
            + "|(0[1-9]|1[0-2])((0[1-9]|[12]\\d|3[01])(\\d{1,9}|" + TIME_OF_DAY + "))?"
            + ")?|1\\d{9}(\\d{3}){0,2})(?!\\d)");

    private static final int FULL_DATE_LENGTH = "YYYYMMDD".length();
    private static final String DATE_AND_HOUR_PATTERN = "uuuuMMddHH";

    /** Its digits can resemble a timestamp. */
    private static final Pattern RANDOM_TEXT =
            Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}|\\p{XDigit}{20,}");

    /** A larger number may be a process ID, a random number or a date that starts with its day. */
    private static final Pattern SEQUENCE_NUMBER = Pattern.compile("0*\\d{1,3}");

    /** Partition columns, from the coarsest to the finest. */
    private static final List<String> TIME_UNITS =
            List.of("year", "quarter", "month", "week", "date", "dt", "ds", "day", "hour", "hr", "minute");

    /** Their numbers wrap around, so they show an order only below a coarser unit. */
    private static final List<String> CYCLIC_UNITS = List.of("quarter", "month", "week", "hour", "hr", "minute");

    /** An entity can move to a lower value of any other column, such as {@code visibility} or {@code expiry_date}. */
    private static final Pattern ASCENDING_COLUMN = Pattern.compile(
            "((event|snapshot|partition|load|ingest|ingestion|export|run|update|processing|log|as_of)_)?" + "("
                    + String.join("|", TIME_UNITS) + "|time|timestamp|ts|version|offset|batch|snapshot)");

    private NameAge() {}

    /** Whether the names show that {@code secondPath} is newer than {@code firstPath}, or do not differ. */
    static boolean isOlder(Path firstPath, Path secondPath) {
        List<String> first = Streams.stream(firstPath).map(NameAge::decodeName).toList();
        List<String> second =
                Streams.stream(secondPath).map(NameAge::decodeName).toList();
        int index = findMismatch(first, second);
        if (index < 0) {
            return firstPath.getNameCount() != secondPath.getNameCount() || firstPath.equals(secondPath);
        }
        String name = first.get(index);
        String otherName = second.get(index);
        List<String> remainder = first.subList(index, first.size());
        List<String> otherRemainder = second.subList(index, second.size());
        if ((PartitionValue.parse(name) != null && findUnit(name).isEmpty())
                || !hasSamePattern(name, otherName)
                || compareFirstDifference(name, otherName) >= 0
                || mayUtcOffsetsReverseOrder(String.join("/", remainder), String.join("/", otherRemainder))
                || hasDescendingTimestamp(
                        String.join("/", remainder), String.join("/", otherRemainder), FULL_DATE_LENGTH)) {
            return false;
        }
        List<String> numbers = listNumbers(name);
        List<String> otherNumbers = listNumbers(otherName);
        int numberIndex = findMismatch(numbers, otherNumbers);
        String number = numbers.get(numberIndex);
        String otherNumber = otherNumbers.get(numberIndex);
        if (otherNumber.startsWith("12") && TWELVE_HOUR_CLOCK.matcher(name).find()) {
            return false;
        }
        if (isInTimestamp(name, numberIndex) && isInTimestamp(otherName, numberIndex)) {
            return number.length() == otherNumber.length() || otherNumber.length() <= 2;
        }
        if (remainder.stream().skip(1).anyMatch(TWELVE_HOUR_CLOCK.asPredicate())
                && DIGITS.matcher(name).matches()) {
            return false;
        }
        // No later number may outweigh a sequence number, as the month does in 31-01-27.
        return SEQUENCE_NUMBER.matcher(number).matches()
                && SEQUENCE_NUMBER.matcher(otherNumber).matches()
                && IntStream.range(numberIndex + 1, numbers.size())
                        .allMatch(laterIndex -> numbers.get(laterIndex).equals(otherNumbers.get(laterIndex))
                                || (isInTimestamp(name, laterIndex) && isInTimestamp(otherName, laterIndex)))
                && !hasDescendingTimestamp(name, otherName, 0)
                && !ROTATED_NAME.matcher(name).find()
                && !mayWrapAround(
                        first.subList(0, index), name, Integer.parseInt(number), Integer.parseInt(otherNumber))
                && !mayStartWithDay(first, second, index)
                && !isContradictedBelow(remainder, otherRemainder);
    }

    /** Whether the names have different offsets, and dates that are less than two days apart. */
    private static boolean mayUtcOffsetsReverseOrder(String name, String otherName) {
        if (listUtcOffsets(name).equals(listUtcOffsets(otherName))) {
            return mayBeInRepeatedHour(name, otherName);
        }
        List<Long> days = Stream.of(name, otherName)
                .flatMap(text -> listTimestamps(text, FULL_DATE_LENGTH).stream().limit(1))
                .map(digits -> LocalDate.of(Integer.parseInt(digits, 0, 4, 10), 1, 1)
                                .plusMonths(Long.parseLong(digits, 4, 6, 10) - 1)
                                .toEpochDay()
                        + Long.parseLong(digits, 6, 8, 10))
                .toList();
        return days.size() < 2 || days.getLast() - days.getFirst() < 2;
    }

    /** Whether some time zone set its clocks back in the hour of both names, from the number in {@code otherName} to that in {@code name}. */
    private static boolean mayBeInRepeatedHour(String name, String otherName) {
        OffsetDateTime hour = findOffsetHour(name);
        OffsetDateTime otherHour = findOffsetHour(otherName);
        if (hour == null
                || otherHour == null
                || !hour.toLocalDateTime().equals(otherHour.toLocalDateTime())
                || !hour.minusHours(1).isEqual(otherHour)) {
            return false;
        }
        List<ZoneOffset> offsets = List.of(otherHour.getOffset(), hour.getOffset());
        return ZoneId.getAvailableZoneIds().stream()
                .map(zone -> ZoneId.of(zone).getRules().getValidOffsets(hour.toLocalDateTime()))
                .anyMatch(offsets::equals);
    }

    /** Returns the hour of the first timestamp that has one, with the next negative number as its UTC offset, or null. */
    private static @Nullable OffsetDateTime findOffsetHour(String name) {
        for (MatchResult timestamp : TIMESTAMP.matcher(name).results().toList()) {
            List<String> digits = listTimestamps(timestamp.group(), DATE_AND_HOUR_PATTERN.length());
            Matcher offset = NEGATIVE_HOURS.matcher(name).region(timestamp.end(), name.length());
            if (!digits.isEmpty() && offset.find()) {
                try {
                    return LocalDateTime.parse(
                                    digits.getFirst().substring(0, DATE_AND_HOUR_PATTERN.length()),
                                    DateTimeFormatter.ofPattern(DATE_AND_HOUR_PATTERN, Locale.ROOT))
                            .atOffset(ZoneOffset.ofHours(-Integer.parseInt(offset.group("hours"))));
                } catch (DateTimeException _) {
                    // The timestamp is a Unix time, or the number is too large for an offset.
                    return null;
                }
            }
        }
        return null;
    }

    private static List<String> listUtcOffsets(String name) {
        Stream<String> negativeOffsets = TIMESTAMP
                .matcher(name)
                .results()
                .map(timestamp -> NEGATIVE_UTC_OFFSET.matcher(name).region(timestamp.end(), name.length()))
                .filter(Matcher::lookingAt)
                .map(matcher -> matcher.group("offset"));
        return Stream.concat(listMatches(UTC_OFFSET, name).stream(), negativeOffsets)
                .toList();
    }

    private static boolean mayWrapAround(List<String> parentNames, String name, int number, int otherNumber) {
        // Days that are half a month apart are as close across the end of a month as within one.
        boolean areDistantDays = List.of("date", "dt", "ds", "day").contains(findUnit(name))
                && otherNumber <= 31
                && otherNumber - number >= 14;
        // Days and hours wrap around within a year, unless three digits show a day of the year.
        boolean lacksMonth = TIME_UNITS.indexOf(findUnit(name)) > TIME_UNITS.indexOf("week")
                && listNumbers(name).getLast().length() < 3
                && !parentNames.isEmpty()
                && findUnit(parentNames.getLast()).equals("year");
        return (areDistantDays || CYCLIC_UNITS.contains(findUnit(name)))
                && !TIMESTAMP.matcher(name).find()
                && (lacksMonth
                        || parentNames.stream()
                                .noneMatch(parent -> TIME_UNITS.contains(findUnit(parent))
                                        || TIMESTAMP.matcher(parent).find()));
    }

    /** Whether the names at {@code index} are plain numbers and a later one descends, without a year above, as in {@code 31/01/27}. */
    private static boolean mayStartWithDay(List<String> names, List<String> otherNames, int index) {
        int yearIndex = Math.max(0, index - 3);
        return DIGITS.matcher(names.get(index)).matches()
                && names.subList(yearIndex, index).stream().noneMatch(TIMESTAMP.asPredicate())
                && IntStream.range(index + 1, Math.min(names.size(), otherNames.size()))
                        .anyMatch(laterIndex -> mayBeLaterUnit(names.get(laterIndex), otherNames.get(laterIndex)));
    }

    private static boolean mayBeLaterUnit(String name, String otherName) {
        return NUMBER_WITH_EXTENSION.matcher(name).matches()
                ? compareFirstDifference(name, otherName) > 0
                : MONTH_NAME.matcher(name).matches()
                        && MONTH_NAME.matcher(otherName).matches()
                        && !hasSamePattern(name, otherName);
    }

    /** Whether a name that may be a coarser unit follows the first ones, as in {@code day=31/month=1}, and descends. */
    private static boolean isContradictedBelow(List<String> names, List<String> otherNames) {
        int unitIndex = TIME_UNITS.indexOf(findUnit(names.getFirst()));
        for (int index = 1; index < Math.min(names.size(), otherNames.size()); index++) {
            String name = names.get(index);
            String otherName = otherNames.get(index);
            int laterUnitIndex = TIME_UNITS.indexOf(findUnit(name));
            boolean isCoarserUnit = laterUnitIndex >= 0 && (unitIndex < 0 || laterUnitIndex < unitIndex);
            boolean mayDescend = !hasSamePattern(name, otherName)
                    ? isCoarserUnit
                    : (isCoarserUnit || TIMESTAMP.matcher(name).find())
                            && (compareFirstDifference(name, otherName) > 0
                                    || hasDescendingTimestamp(name, otherName, 0));
            if (mayDescend) {
                return true;
            }
        }
        return false;
    }

    /** Compares the units that the corresponding timestamps of two texts share, among those with at least {@code minLength} digits. */
    private static boolean hasDescendingTimestamp(String text, String otherText, int minLength) {
        return Streams.zip(
                        listTimestamps(text, minLength).stream(),
                        listTimestamps(otherText, minLength).stream(),
                        (digits, otherDigits) -> digits.compareTo(otherDigits) > 0 && !digits.startsWith(otherDigits))
                .anyMatch(isDescending -> isDescending);
    }

    /** Returns the digits of each timestamp, with two per unit after the year. */
    private static List<String> listTimestamps(String text, int minLength) {
        return TIMESTAMP
                .matcher(RANDOM_TEXT.matcher(text).replaceAll("x"))
                .results()
                .map(match -> listNumbers(match.group()).stream()
                        .map(number -> Strings.padStart(number, 2, '0'))
                        .collect(Collectors.joining()))
                .filter(digits -> digits.length() >= minLength)
                .toList();
    }

    private static boolean isInTimestamp(String name, int numberIndex) {
        int offset = DIGITS.matcher(name).results().toList().get(numberIndex).start();
        return TIMESTAMP.matcher(name).results().anyMatch(match -> match.start() <= offset && offset < match.end());
    }

    /** Returns the unit of a partition whose values ascend with time, or an empty string. */
    private static String findUnit(String name) {
        PartitionValue partition = PartitionValue.parse(name);
        String column =
                partition == null ? "" : CharMatcher.is('_').trimFrom(ColumnResolver.normalizeName(partition.column()));
        return ASCENDING_COLUMN.matcher(column).matches() ? column.substring(column.lastIndexOf('_') + 1) : "";
    }

    private static boolean hasSamePattern(String name, String otherName) {
        return DIGITS.matcher(name)
                .replaceAll("0")
                .equals(DIGITS.matcher(otherName).replaceAll("0"));
    }

    // The escapes in a partition's time, such as %3A for a colon, have digits.
    private static String decodeName(Path name) {
        PartitionValue partition = PartitionValue.parse(name.toString());
        return partition == null || partition.text() == null
                ? name.toString()
                : partition.column() + "=" + partition.text();
    }

    private static List<String> listNumbers(String name) {
        return listMatches(DIGITS, name);
    }

    private static List<String> listMatches(Pattern pattern, String name) {
        return pattern.matcher(name).results().map(MatchResult::group).toList();
    }

    /** Compares the first numbers whose texts differ, or returns 0. */
    private static int compareFirstDifference(String name, String otherName) {
        List<String> numbers = listNumbers(name);
        List<String> otherNumbers = listNumbers(otherName);
        int index = findMismatch(numbers, otherNumbers);
        return index < 0 ? 0 : new BigInteger(numbers.get(index)).compareTo(new BigInteger(otherNumbers.get(index)));
    }

    /** Returns the first index at which both lists have an element and differ, or -1. */
    private static int findMismatch(List<String> first, List<String> second) {
        return IntStream.range(0, Math.min(first.size(), second.size()))
                .filter(index -> !first.get(index).equals(second.get(index)))
                .findFirst()
                .orElse(-1);
    }
}
