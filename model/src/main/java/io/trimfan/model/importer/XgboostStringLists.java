package io.trimfan.model.importer;

import com.google.common.base.CharMatcher;
import java.util.List;

/**
 * Tells whether XGBoost has saved a list of strings intact.
 *
 * <p>The file holds the strings' UTF-8 bytes and their offsets. For pandas input, XGBoost before 3.4 counts the offsets in
 * characters, so that "München", "Berlin" is saved as "Münche", "nBerli". For Arrow and Polars input it counts bytes. The
 * file does not name the input, and its version is that of the latest save, which does not repair a list.
 */
final class XgboostStringLists {
    private XgboostStringLists() {}

    /** Whether an offset splits a character, which the decoder has then replaced. */
    static boolean isCorrupt(List<String> categories) {
        return categories.stream().anyMatch(CharMatcher.is('\uFFFD')::matchesAnyOf);
    }

    /** Returns false if the list may differ from that of training. Wrong offsets keep the first non-ASCII byte. */
    static boolean isEvidentlyIntact(List<String> categories) {
        return categories.stream().allMatch(CharMatcher.ascii()::matchesAllOf);
    }
}
