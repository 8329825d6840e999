package io.trimfan.core.value;

import java.util.Set;

/** The texts that a load reads as null. */
public final class NullTexts {
    /** How spreadsheets, databases and data frame libraries write null in CSV. */
    public static final Set<String> CSV = Set.of("", "null", "NULL", "None", "NA", "N/A", "n/a", "#N/A", "<NA>", "\\N");

    private NullTexts() {}

    /** Whether a nullable feature that is not a string stores {@code text} as null. */
    public static boolean isNullNumber(String text) {
        return CSV.contains(text) || text.equalsIgnoreCase("NaN");
    }
}
