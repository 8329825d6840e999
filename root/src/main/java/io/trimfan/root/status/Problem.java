package io.trimfan.root.status;

import com.google.errorprone.annotations.FormatMethod;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Something that is wrong, and what it means for clients, in whole sentences. */
public record Problem(Severity severity, String text) {
    /** More problems of one kind than this become one, so that a lost zone does not fill the page. */
    static final int MAX_SEPARATE_COUNT = 3;

    private static final int MAX_LISTED_NAME_COUNT = 8;

    /** Worst first. */
    public enum Severity {
        /** Clients lose scores or calls. */
        LOSS,
        /** Clients lose nothing yet, too little for an alert, or only by their own mistakes. */
        WARNING
    }

    @FormatMethod
    static Problem ofLoss(String format, @Nullable Object... arguments) {
        return new Problem(Severity.LOSS, String.format(Locale.ROOT, format, arguments));
    }

    @FormatMethod
    static Problem ofWarning(String format, @Nullable Object... arguments) {
        return new Problem(Severity.WARNING, String.format(Locale.ROOT, format, arguments));
    }

    /** Lists the first names, and counts the others. */
    static String joinNames(List<String> names) {
        int omittedCount = names.size() - MAX_LISTED_NAME_COUNT;
        return omittedCount > 0
                ? "%s and %d more".formatted(String.join(", ", names.subList(0, MAX_LISTED_NAME_COUNT)), omittedCount)
                : String.join(", ", names);
    }
}
