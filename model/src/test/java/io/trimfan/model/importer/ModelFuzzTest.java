package io.trimfan.model.importer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.column.RandomValues;
import io.trimfan.core.deployment.ImportOptions;
import io.trimfan.model.Model;
import io.trimfan.model.ReferenceScorer;
import io.trimfan.model.testing.ModelFixture;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mutated model file must either be refused with a user-facing error, or give a model that can be scored. */
class ModelFuzzTest {
    private static final int ITERATION_COUNT = Integer.getInteger("fuzz.iterations", 1000);
    private static final Pattern TOKEN = Pattern.compile("-?[0-9][0-9.Ee+-]*|\\[[^\\[\\]]*]|\"[^\"]*\"");
    private static final List<String> REPLACEMENT_TOKENS = List.of(
            "",
            "0",
            "1",
            "2",
            "-1",
            "-2",
            "0.5",
            "2147483647",
            "-2147483648",
            "4294967296",
            "1e999",
            "NaN",
            "inf",
            "null",
            "true",
            "\"\"",
            "[]",
            "[null]",
            "{}");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "xgb3-category-values",
                "xgb3-category-values-ubjson",
                "xgb3-forest-early-stopping",
                "xgb3-gblinear",
                "xgb2-dart",
                "lgb-category-values",
                "lgb-ordered-category",
                "lgb-linear-tree"
            })
    void handlesMutatedLibraryModel(String fixtureName) throws IOException {
        ModelFixture fixture = ModelFixture.of("synthetic/" + fixtureName);
        fuzzImporter(new String(fixture.readArtifact(), ISO_8859_1), fixture.readCatalog());
    }

    @Test
    void handlesMutatedLinearModel() {
        fuzzImporter(LinearImporterTest.MODEL, ImportAssertions.CATALOG);
    }

    private static void fuzzImporter(String original, Catalog catalog) {
        int refusalCount = 0;
        for (int seed = 0; seed < ITERATION_COUNT; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            StringBuilder artifact = new StringBuilder(original);
            do {
                mutateArtifact(artifact, random);
            } while (!artifact.isEmpty() && random.nextInt(3) == 0);
            try {
                byte[] content = artifact.toString().getBytes(ISO_8859_1);
                Model model = ModelImporter.importModel(content, catalog);
                new RandomValues(seed, 0.2)
                        .generateRows(model.getSignature(), 3)
                        .forEach(row -> ReferenceScorer.scoreRow(model, row));
                ModelImporter.readStringCategories(content, catalog, ImportOptions.DEFAULT);
                ModelImporter.listAmbiguities(content, catalog, ImportOptions.DEFAULT);
            } catch (TrimfanException _) {
                refusalCount++;
            } catch (RuntimeException e) {
                throw new AssertionError("unexpected exception with seed=" + seed, e);
            }
        }
        assertThat(refusalCount).isStrictlyBetween(0, ITERATION_COUNT);
    }

    private static void mutateArtifact(StringBuilder artifact, SplittableRandom random) {
        int start = random.nextInt(artifact.length());
        int end = Math.min(start + 1 + random.nextInt(30), artifact.length());
        switch (random.nextInt(10)) {
            case 0 -> artifact.setLength(start);
            case 1 -> artifact.delete(start, end);
            case 2 -> artifact.insert(random.nextInt(artifact.length()), artifact.substring(start, end));
            case 3, 4, 5 -> artifact.setCharAt(start, (char) (artifact.charAt(start) ^ (1 << random.nextInt(8))));
            default -> {
                Matcher token = TOKEN.matcher(artifact);
                if (token.find(start)) {
                    String replacement = REPLACEMENT_TOKENS.get(random.nextInt(REPLACEMENT_TOKENS.size()));
                    artifact.replace(token.start(), token.end(), replacement);
                }
            }
        }
    }
}
