package io.trimfan.model.importer;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSetMultimap;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.deployment.ImportOptions;
import io.trimfan.core.deployment.ImportOptions.StoredCategories;
import io.trimfan.core.deployment.ImportOptions.Zeros;
import io.trimfan.model.importer.XgboostDocument.Categories;
import io.trimfan.model.importer.XgboostDocument.ColumnCategories;
import io.trimfan.model.tree.InputEncoding;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The training columns of an XGBoost model: their names, and the category lists that the file has kept. */
final class XgboostColumns {
    private final List<String> names;
    private final ImportOptions options;
    private final boolean isZeroMissing;
    /** One entry per column, or none if the file has no lists. */
    private final List<ColumnCategories> lists;

    XgboostColumns(XgboostDocument document, @Nullable Categories categories, int columnCount, ImportOptions options) {
        names = document.learner().featureNames();
        this.options = options;
        isZeroMissing = options.zeros() == Zeros.MISSING;
        lists = categories == null ? List.of() : categories.enc();
        if (!lists.isEmpty()) {
            Numbers.checkLength(lists.size(), columnCount, "cats.enc");
        }
    }

    String getName(int column) {
        return names.isEmpty() ? "f" + column : names.get(column);
    }

    boolean hasLists() {
        return !lists.isEmpty();
    }

    /** Returns the lists of integer categories by column name. */
    ImmutableMap<String, List<Long>> getIntegerLists() {
        ImmutableMap.Builder<String, List<Long>> listByName = ImmutableMap.builder();
        for (int column = 0; column < lists.size(); column++) {
            List<JsonNode> categories = lists.get(column).getIntegerCategories();
            if (!categories.isEmpty()) {
                listByName.put(getName(column), CategoryLists.toLongs(categories));
            }
        }
        return listByName.buildKeepingLast();
    }

    private List<JsonNode> getStrings(int column) {
        return lists.isEmpty() ? List.of() : lists.get(column).getStringCategories();
    }

    ImmutableSetMultimap<String, List<String>> getStringLists() {
        ImmutableSetMultimap.Builder<String, List<String>> listsByName = ImmutableSetMultimap.builder();
        for (int column = 0; column < lists.size(); column++) {
            List<JsonNode> categories = getStrings(column);
            if (!categories.isEmpty()) {
                listsByName.put(getName(column), CategoryLists.toStrings(categories));
            }
        }
        return listsByName.build();
    }

    InputEncoding createStringEncoding(int column) {
        List<JsonNode> categories = getStrings(column);
        if (XgboostStringLists.isCorrupt(CategoryLists.toStrings(categories))) {
            throw invalidArgument(
                    "the category list of feature '%.300s' is corrupt: it is not valid UTF-8; train with XGBoost 3.4 or later",
                    getName(column));
        }
        return CategoryLists.createStringEncoding(getName(column), categories, isZeroMissing);
    }

    InputEncoding createNumericEncoding(int column) {
        List<JsonNode> categories =
                lists.isEmpty() ? List.of() : lists.get(column).getIntegerCategories();
        return requireNonNullElse(
                CategoryLists.findNumericEncoding(
                        getName(column),
                        categories.isEmpty() ? getStrings(column) : categories,
                        options,
                        isZeroMissing),
                isZeroMissing ? InputEncoding.Numeric.EXACT_ZERO_AS_MISSING : InputEncoding.Numeric.IDENTITY);
    }

    /** {@code categoricalColumns} are those of {@code readColumns} that have a categorical split. */
    List<Ambiguity> listAmbiguities(Set<Integer> readColumns, Set<Integer> categoricalColumns, Catalog catalog) {
        Optional<Ambiguity> missingList =
                categoricalColumns.stream().findFirst().flatMap(this::findMissingListAmbiguity);
        Optional<Ambiguity> numberTexts = CategoryLists.selectStrictest(readColumns.stream()
                .flatMap(column ->
                        CategoryLists.findNumberTextAmbiguity(getName(column), getStrings(column), catalog, options)
                                .stream()));
        Optional<Ambiguity> ambiguousList = readColumns.stream()
                .filter(column ->
                        options.intactCategories() == null && CategoryLists.isStringColumn(getName(column), catalog))
                .filter(column -> !XgboostStringLists.isEvidentlyIntact(CategoryLists.toStrings(getStrings(column))))
                .findFirst()
                .map(column -> new Ambiguity(
                        ("XGBoost before 3.4 splits a pandas list of non-ASCII categories at wrong offsets, and feature '%.300s'"
                                        + " has %.300s. The file does not show whether that happened. Confirm that every list is right")
                                .formatted(getName(column), getStrings(column)),
                        List.of(ImportOptions.INTACT_CATEGORIES)));
        return Stream.of(missingList, numberTexts, ambiguousList)
                .flatMap(Optional::stream)
                .toList();
    }

    // A file keeps all of its lists or none, and one without column names was not trained on a data frame.
    private Optional<Ambiguity> findMissingListAmbiguity(int column) {
        if (!lists.isEmpty() || names.isEmpty() || options.storedCategories() == StoredCategories.CODES) {
            return Optional.empty();
        }
        String description =
                ("the file has no category list for feature '%.300s', so only the codes of training score correctly."
                                + " XGBoost saves lists from 3.1 on, but drops them from a sliced model, as with save_best=True")
                        .formatted(getName(column));
        if (options.storedCategories() == StoredCategories.VALUES) {
            throw invalidArgument("--stored-categories=values does not apply: %s", description);
        }
        return Optional.of(new Ambiguity(
                description + ". Save the whole model, or confirm that the features hold codes",
                List.of(ImportOptions.of(StoredCategories.CODES))));
    }
}
