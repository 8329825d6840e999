package io.trimfan.model.importer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.deployment.ImportOptions;
import io.trimfan.core.deployment.ImportOptions.StoredCategories;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.model.importer.StringCategories.Conflict;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class CategoryConflictTest {
    /** An ordered category, a categorical column and a constant one. */
    private static final String MODEL = """
            tree
            feature_names=tier media reports
            feature_infos=[0:3] -1:0:1 none
            end of trees
            pandas_categorical:[['new','casual','regular','top'],[MEDIA]]
            """;

    @ParameterizedTest
    @ValueSource(strings = {"", "-,-", "tier,media"})
    void changedCodeIsFoundWithOrWithoutDecision(String columns) {
        ImportOptions options = columns.isEmpty()
                ? ImportOptions.DEFAULT
                : ImportOptions.ofCategoryColumns(List.of(columns.split(",", -1)));
        StringCategories original = readCategories("'photo','video'", options);

        assertThat(readCategories("'carousel','photo','video'", options).findConflict("media", original))
                .isEqualTo(new Conflict(List.of("carousel", "photo", "video"), List.of("photo", "video"), 0));
        assertThat(readCategories("'photo','video','carousel'", options).findConflict("media", original))
                .isNull();
    }

    @Test
    void unrelatedListsConflictOnlyInColumnThatIsKnownToHaveThem() {
        assertThat(readCategories("'ios','web'", ImportOptions.DEFAULT)
                        .findConflict("media", readCategories("'photo','video'", ImportOptions.DEFAULT)))
                .isNull();
        ImportOptions options = ImportOptions.ofCategoryColumns(List.of("tier", "media"));
        assertThat(readCategories("'ios','web'", options)
                        .findConflict("media", readCategories("'photo','video'", options)))
                .isNotNull();
    }

    @Test
    void storedValuesConflictOnlyWithStoredCodes() {
        ImportOptions values = ImportOptions.of(StoredCategories.VALUES);
        StringCategories original = readCategories("'10','20'", values);

        assertThat(readCategories("'1','10','20'", values).findConflict("media", original))
                .isNull();
        assertThat(readCategories("'10','20'", ImportOptions.of(StoredCategories.CODES))
                        .findConflict("media", original))
                .isEqualTo(new Conflict(List.of("10", "20"), List.of("10", "20"), -1));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            10,20 | '10','20'       | true
            0,1   | '1','2'         | true
            10,20 | 'photo','video' | true
            0,1   | 'photo','video' | false
            1,2   | '0','1'         | false
            1,2   | 10,20           | false
            """)
    void integerCategoriesConflictWithOtherCodes(String integers, String otherCategories, boolean isConflict) {
        ImportOptions options = ImportOptions.ofCategoryColumns(List.of("tier", "media"));
        StringCategories first = readCategories(integers, options);
        StringCategories second = readCategories(otherCategories, options);

        assertThat(first.findConflict("media", second) != null).isEqualTo(isConflict);
        assertThat(second.findConflict("media", first) != null).isEqualTo(isConflict);
    }

    @Test
    void listOfUnreadStringFeatureIsNotComparedForCount() {
        Catalog catalog = Catalog.of(List.of(Feature.of("media", Scope.CANDIDATE, ValueType.STRING)));
        String model =
                "tree\nfeature_names=media count\nfeature_infos=%s [0:1]\nend of trees\npandas_categorical:[[%s]]\n";
        StringCategories original = readModel(model.formatted("-1:0:1", "'photo','video'"), catalog);
        StringCategories shifted = readModel(model.formatted("-1:0:1:2", "'carousel','photo','video'"), catalog);

        assertThat(shifted.findConflict("count", original)).isNull();
    }

    @Test
    void unreadStringFeatureWithoutListHidesNoConflict() {
        Catalog catalog = Catalog.of(List.of(Feature.of("title", Scope.CANDIDATE, ValueType.STRING)));
        String model =
                "tree\nfeature_names=media title\nfeature_infos=-1:0:1 [0:99]\nend of trees\npandas_categorical:[[%s]]\n";

        assertThat(readModel(model.formatted("'a','b'"), catalog)
                        .findConflict("media", readModel(model.formatted("'b','a'"), catalog)))
                .isNotNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"title", "promoted"})
    void unreadCategoricalColumnHidesNoConflict(String stringFeatureName) {
        Catalog catalog = Catalog.of(List.of(
                Feature.of("media", Scope.CANDIDATE, ValueType.INT32),
                Feature.of(stringFeatureName, Scope.CANDIDATE, ValueType.STRING)));
        String model =
                "tree\nfeature_names=media promoted\nfeature_infos=%s -1:0:1\nend of trees\npandas_categorical:[[%s]]\n";
        StringCategories original = readModel(model.formatted("-1:0:1", "'photo','video'"), catalog);
        StringCategories shifted = readModel(model.formatted("-1:0:1:2", "'carousel','photo','video'"), catalog);

        assertThat(shifted.findConflict("media", original)).isNotNull();
    }

    @Test
    void unreadStringFeatureHidesNoConflictOfAnOrderedCategory() {
        Catalog catalog = Catalog.of(List.of(
                Feature.of("media", Scope.CANDIDATE, ValueType.INT32),
                Feature.of("language", Scope.CANDIDATE, ValueType.STRING)));
        String model =
                "tree\nfeature_names=media language\nfeature_infos=%s -1:0:1\nend of trees\npandas_categorical:[[%s]]\n";
        StringCategories original = readModel(model.formatted("[0:1]", "'photo','video'"), catalog);
        StringCategories shifted = readModel(model.formatted("[0:2]", "'carousel','photo','video'"), catalog);

        assertThat(shifted.findConflict("media", original)).isNotNull();
    }

    @Test
    void unreadStringFeatureHidesNoConflictOfAListWithAnUnusedCategory() {
        assertThat(findConflictBesideUnreadColumn("-1:0:1")).isNotNull();
    }

    @Test
    @ExpectedToFail("K367: the file also fits a count beside a string column that has the list")
    void unreadStringFeatureWithAsManyCodesHidesNoConflict() {
        assertThat(findConflictBesideUnreadColumn("-1:0:1:2")).isNotNull();
    }

    /** LightGBM omits a rare category from a column's range. */
    @Test
    void listWithARareLastCategoryIsNotComparedForCount() {
        Catalog catalog = Catalog.of(List.of(Feature.of("language", Scope.CANDIDATE, ValueType.STRING)));
        String model =
                "tree\nfeature_names=count language\nfeature_infos=[0:1] %s\nend of trees\npandas_categorical:[[%s]]\n";
        StringCategories original = readModel(model.formatted("-1:0:1:2", "'en','es','fr','zu'"), catalog);
        StringCategories shifted = readModel(model.formatted("-1:0:1:2:3", "'de','en','es','fr','zu'"), catalog);

        assertThat(shifted.findConflict("count", original)).isNull();
    }

    @Test
    @ExpectedToFail("K413: an ordered category with changed codes beside an integer column gives the same files")
    void listOfUnreadStringFeatureIsNotComparedForCountWithAsManyCodes() {
        Catalog catalog = Catalog.of(List.of(Feature.of("language", Scope.CANDIDATE, ValueType.STRING)));
        String model =
                "tree\nfeature_names=count language\nfeature_infos=[0:3] %s\nend of trees\npandas_categorical:[[%s]]\n";
        StringCategories original = readModel(model.formatted("-1:0:1:2", "'en','es','fr','zu'"), catalog);
        StringCategories shifted = readModel(model.formatted("-1:0:1:2:3", "'de','en','es','fr','zu'"), catalog);

        assertThat(shifted.findConflict("count", original)).isNull();
    }

    /** {@code media} is an ordered category whose last category is unused. {@code language} had integers in training. */
    private static Conflict findConflictBesideUnreadColumn(String languageRange) {
        Catalog catalog = Catalog.of(List.of(
                Feature.of("media", Scope.CANDIDATE, ValueType.INT32),
                Feature.of("language", Scope.CANDIDATE, ValueType.STRING)));
        String model =
                "tree\nfeature_names=media language\nfeature_infos=[0:1] %s\nend of trees\npandas_categorical:[[%s]]\n";
        return readModel(model.formatted(languageRange, "'video','photo','zine'"), catalog)
                .findConflict("media", readModel(model.formatted(languageRange, "'photo','video','zine'"), catalog));
    }

    private static StringCategories readModel(String model, Catalog catalog) {
        return ModelImporter.readStringCategories(
                model.replace('\'', '"').getBytes(UTF_8), catalog, ImportOptions.DEFAULT);
    }

    private static StringCategories readCategories(String mediaCategories, ImportOptions options) {
        return ModelImporter.readStringCategories(
                MODEL.replace("MEDIA", mediaCategories).replace('\'', '"').getBytes(UTF_8), Catalog.EMPTY, options);
    }
}
