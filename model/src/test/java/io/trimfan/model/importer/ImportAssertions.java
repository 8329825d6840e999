package io.trimfan.model.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.deployment.ImportOptions;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.model.Model;
import io.trimfan.model.offline.ModelResolver;
import java.util.List;

/** Imports artifacts that a test spells out, with one byte per character. */
final class ImportAssertions {
    static final Feature AGE = Feature.of("age", Scope.USER, ValueType.INT64);
    static final Feature CTR =
            Feature.of("ctr", Scope.CANDIDATE, ValueType.FLOAT64).asNullable();
    static final Feature EMBEDDING = Feature.of("embedding", Scope.CANDIDATE, ValueType.FLOAT32)
            .withDimension(2)
            .asNullable();
    static final Feature TAGS =
            Feature.of("tags", Scope.PAIR, ValueType.INT64).asList().asNullable();
    static final Catalog CATALOG = Catalog.of(List.of(AGE, CTR, EMBEDDING, TAGS));

    private ImportAssertions() {}

    static Model importText(String artifact) {
        return ModelImporter.importModel(artifact.getBytes(ISO_8859_1), CATALOG);
    }

    /** Imports {@code artifact} as a new file, which has more checks than a published one. */
    static Model resolveText(String artifact) {
        return new ModelResolver(artifact.getBytes(ISO_8859_1), CATALOG, ImportOptions.DEFAULT)
                .resolveModel()
                .model();
    }

    /** Asserts that neither the CLI nor a leaf accepts {@code artifact}. */
    static void assertRefused(String artifact, String expectedMessage) {
        assertNewFileRefused(artifact, expectedMessage);
        assertThatExceptionOfType(TrimfanException.class)
                .isThrownBy(() -> importText(artifact))
                .withMessageContaining(expectedMessage);
    }

    static void assertNewFileRefused(String artifact, String expectedMessage) {
        assertThatExceptionOfType(TrimfanException.class)
                .isThrownBy(() -> resolveText(artifact))
                .withMessageContaining(expectedMessage);
    }
}
