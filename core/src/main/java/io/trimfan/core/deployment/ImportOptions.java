package io.trimfan.core.deployment;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Facts about a model's training that its file does not determine. A null component selects the default, which must
 * never change, because stored versions rely on it.
 *
 * @param trees which trees of an XGBoost model count; by default {@link Trees#BEST}
 * @param zeros what 0 means to an XGBoost model; by default {@link Zeros#VALUE}
 * @param categoryColumns the column of each of a LightGBM model's category lists, or {@link #NO_COLUMN} for a list that
 *     does not affect scores; by default the first columns that fit
 * @param storedCategories what a numeric feature holds if the file lists its categories as strings of numbers, or not at
 *     all; by default {@link StoredCategories#CODES}
 * @param intactCategories true if an XGBoost model's lists of non-ASCII strings are known to be intact
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record ImportOptions(
        @Nullable Trees trees,
        @Nullable Zeros zeros,
        @Nullable List<String> categoryColumns,
        @Nullable StoredCategories storedCategories,
        @Nullable Boolean intactCategories) {
    public static final ImportOptions DEFAULT = new ImportOptions(null, null, null, null, null);
    public static final ImportOptions INTACT_CATEGORIES = new ImportOptions(null, null, null, null, true);
    public static final String NO_COLUMN = "-";

    /** {@code BEST} ends at {@code best_iteration}, if the file has one. */
    public enum Trees {
        BEST,
        ALL;

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** {@code MISSING} is the convention of a sparse matrix, and of {@code missing=0}. */
    public enum Zeros {
        VALUE,
        MISSING;

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** {@code CODES} are the numbers that the trees test. {@code VALUES} are the categories, such as 10 for "10". */
    public enum StoredCategories {
        CODES,
        VALUES;

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public static ImportOptions of(StoredCategories storedCategories) {
        return new ImportOptions(null, null, null, storedCategories, null);
    }

    public static ImportOptions of(Trees trees) {
        return new ImportOptions(trees, null, null, null, null);
    }

    public static ImportOptions of(Zeros zeros) {
        return new ImportOptions(null, zeros, null, null, null);
    }

    public static ImportOptions ofCategoryColumns(List<String> columnNames) {
        return new ImportOptions(null, null, List.copyOf(columnNames), null, null);
    }

    /** Returns these options, with each null component taken from {@code other}. */
    public ImportOptions mergeWith(ImportOptions other) {
        return new ImportOptions(
                trees != null ? trees : other.trees,
                zeros != null ? zeros : other.zeros,
                categoryColumns != null ? categoryColumns : other.categoryColumns,
                storedCategories != null ? storedCategories : other.storedCategories,
                intactCategories != null ? intactCategories : other.intactCategories);
    }

    /** Returns the command-line flags that select these options. */
    @Override
    public String toString() {
        List<String> flags = new ArrayList<>();
        if (trees != null) {
            flags.add("--trees=" + trees);
        }
        if (zeros != null) {
            flags.add("--zeros=" + zeros);
        }
        if (categoryColumns != null) {
            flags.add("--category-columns=" + String.join(",", categoryColumns));
        }
        if (storedCategories != null) {
            flags.add("--stored-categories=" + storedCategories);
        }
        if (intactCategories != null) {
            flags.add("--intact-categories");
        }
        return String.join(" ", flags);
    }
}
