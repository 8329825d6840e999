package io.trimfan.model.importer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class XgboostStringListsTest {
    @ParameterizedTest
    @CsvSource({
        "soup salad, true",
        "Zürich 東京 Lima Bern, true",
        "crêpe curry paella pasta ramen salad soup taco, true",
        "crêp ecurr ypaell apast arame nsala dsou ptac, false",
        "crêpe paella salad soup, false",
        "Aé a b c d e f g h, false",
        "ab Mülle, false"
    })
    void acceptsOnlyTextThatExcludesCharacterOffsets(String words, boolean expected) {
        assertThat(XgboostStringLists.isEvidentlyIntact(Splitter.on(' ').splitToList(words)))
                .isEqualTo(expected);
    }
}
