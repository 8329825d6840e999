package io.trimfan.model.importer;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import com.google.common.collect.Comparators;
import java.lang.Character.UnicodeScript;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Tells whether XGBoost has saved a list of strings intact.
 *
 * <p>The file holds the strings' UTF-8 bytes and their offsets. For pandas input, XGBoost before 3.4 counts the offsets in
 * characters, so that "München", "Berlin" is saved as "Münche", "nBerli". For Arrow and Polars input it counts bytes. The
 * file does not name the input, and its version is that of the latest save, which does not repair a list. So the only evidence
 * is the text under each of the two readings.
 */
final class XgboostStringLists {
    /** One offset can fall between two words by chance. */
    private static final int MIN_EVIDENT_OFFSET_COUNT = 2;

    /** Eight wrongly split strings are in order by chance once in 40,320 lists. */
    private static final int MIN_SORTED_OFFSET_COUNT = 7;

    private XgboostStringLists() {}

    /** Whether an offset splits a character, which the decoder has then replaced. */
    static boolean isCorrupt(List<String> categories) {
        return categories.stream().anyMatch(CharMatcher.is('\uFFFD')::matchesAnyOf);
    }

    /** Returns false if the list, which was read with byte offsets, may differ from that of training. */
    static boolean isEvidentlyIntact(List<String> categories) {
        String text = String.join("", categories);
        if (CharMatcher.ascii().matchesAllOf(text)) {
            return true;
        }
        int[] codePoints = text.codePoints().toArray();
        int offset = 0;
        int codePointIndex = 0;
        int disputedCount = 0;
        boolean fitsBytes = true;
        boolean fitsCharacters = true;
        for (String category : categories.subList(0, categories.size() - 1)) {
            offset += Utf8.encodedLength(category);
            codePointIndex += category.codePointCount(0, category.length());
            if (offset != codePointIndex) {
                disputedCount++;
                fitsBytes &= startsWord(codePoints, codePointIndex);
                fitsCharacters &= startsWord(codePoints, offset);
            }
        }
        // pandas sorts categories, unless the user gives them an order.
        List<String> alternative = splitAtCharacterOffsets(categories, codePoints);
        if (!isSorted(categories) && isSorted(alternative)) {
            return false;
        }
        boolean hasWordEvidence = disputedCount >= MIN_EVIDENT_OFFSET_COUNT && fitsBytes && !fitsCharacters;
        // The alternative's last string is truncated, which can break its order.
        boolean hasOrderEvidence = disputedCount >= MIN_SORTED_OFFSET_COUNT
                && isSorted(categories)
                && !isSorted(alternative.subList(0, alternative.size() - 1));
        return hasWordEvidence || hasOrderEvidence;
    }

    private static boolean isSorted(List<String> categories) {
        return Comparators.isInOrder(
                categories, Comparator.comparing(text -> text.codePoints().toArray(), Arrays::compare));
    }

    /** Returns the list that was trained on if the offsets count characters, without the end that the file has lost. */
    private static List<String> splitAtCharacterOffsets(List<String> categories, int[] codePoints) {
        List<String> result = new ArrayList<>();
        int offset = 0;
        for (int index = 0; index < categories.size() && offset < codePoints.length; index++) {
            int length = Math.min(Utf8.encodedLength(categories.get(index)), codePoints.length - offset);
            result.add(new String(codePoints, offset, length));
            offset += length;
        }
        return result;
    }

    /** Whether the letter at {@code index} follows one of another script, or is a capital after a small letter. */
    private static boolean startsWord(int[] codePoints, int index) {
        if (index >= codePoints.length) {
            return false;
        }
        int previous = codePoints[index - 1];
        int current = codePoints[index];
        return (Character.isLowerCase(previous) && Character.isUpperCase(current))
                || (Character.isLetter(previous)
                        && Character.isLetter(current)
                        && UnicodeScript.of(previous) != UnicodeScript.of(current));
    }
}
