package io.trimfan.model.importer;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A training column of a LightGBM model, with its range from {@code feature_infos}.
 *
 * @param maxCode the largest training value, or infinite if the values cannot be category codes
 */
record LightGbmColumn(int index, String name, Kind kind, double maxCode) {
    private static final Splitter VALUE_SPLITTER =
            Splitter.on(CharMatcher.anyOf("[:]")).omitEmptyStrings();

    enum Kind {
        CATEGORICAL,
        CONSTANT,
        NUMERIC
    }

    static List<LightGbmColumn> parseColumns(LightGbmSection header) {
        List<String> names = header.getStrings("feature_names");
        List<String> featureInfos = header.getStrings("feature_infos");
        Numbers.checkLength(featureInfos.size(), names.size(), "feature_infos");
        return IntStream.range(0, names.size())
                .mapToObj(index -> parseColumn(index, names.get(index), featureInfos.get(index)))
                .toList();
    }

    /** Whether every training value can be an index into {@code categories}. */
    boolean fitsList(List<JsonNode> categories) {
        return maxCode < categories.size();
    }

    // An entry is "none", "[min:max]", or categories separated by colons, with -1 for missing.
    private static LightGbmColumn parseColumn(int index, String name, String featureInfo) {
        if (featureInfo.equals("none")) {
            return new LightGbmColumn(index, name, Kind.CONSTANT, -1);
        }
        Kind kind = featureInfo.startsWith("[") ? Kind.NUMERIC : Kind.CATEGORICAL;
        double maxCode = -1;
        for (String token : VALUE_SPLITTER.split(featureInfo)) {
            double value = LightGbmSection.parseDouble(token, "feature_infos value");
            boolean isCode = kind == Kind.CATEGORICAL || (value >= 0 && value == Math.rint(value));
            maxCode = Math.max(maxCode, isCode ? value : Double.POSITIVE_INFINITY);
        }
        return new LightGbmColumn(index, name, kind, maxCode);
    }
}
