package io.trimfan.model.importer;

import static io.trimfan.model.importer.ImportAssertions.assertNewFileRefused;
import static io.trimfan.model.importer.ImportAssertions.assertRefused;
import static io.trimfan.model.importer.ImportAssertions.importText;
import static io.trimfan.model.importer.ImportAssertions.resolveText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.testing.ModelFixture;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ModelImporterTest {
    @Test
    void namesUnsupportedFileFormats() {
        assertRefused("", "is empty");
        assertRefused("model", "unknown format");
        assertRefused("\10\12\22\10skl2onnx", "ONNX model names no operator set");
        assertRefused("\10\7:\265\1", "ONNX model is malformed or truncated");
        assertRefused("\10\1\22\251.\12", "a Core ML model");
        assertRefused("binf\0\0\0?", "XGBoost's old binary format");
        assertRefused(
                "\0".repeat(136) + "\11\0\0\0\0\0\0\0rank:ndcg\6\0\0\0\0\0\0\0gbtree", "XGBoost's old binary format");
        assertRefused("booster[0]:\n0:[f0<1]", "text output of XGBoost's dump_model()");
        assertRefused("CBM1", "a CatBoost model");
        assertRefused("{\"features_info\":{}}", "a CatBoost model");
        assertRefused("<?xml version=\"1.0\"?>\n<PMML>", "a PMML model");
        assertRefused("ccopy_reg\n", "a Python pickle");
        assertRefused("x^mR", "joblib.dump()");
        assertRefused("\37\213\10", "gzip data");
        assertRefused("PK\3\4", "a ZIP archive");
        assertRefused("version https://git-lfs.github.com/spec/v1", "a Git LFS pointer");
        assertRefused("\200\4\225", "a Python pickle");
        assertRefused("[{\"nodeid\":0}]", "XGBoost's dump_model()");
        assertRefused("{\"name\":\"tree\",\"tree_info\":[]}", "LightGBM's dump_model()");
        assertRefused("{\"terms\":[]}", "without the key 'format' or 'learner'");
        assertRefused("{\"terms\":[", "invalid JSON");
    }

    @ParameterizedTest
    @ValueSource(strings = {"bias", "link"})
    void nullSettingIsRefusedInNewFileOnly(String key) {
        String model = "{\"format\":\"linear\",\"%s\":null,\"terms\":[]}".formatted(key);
        assertNewFileRefused(model, key + " is null");
        assertThat(importText(model)).isEqualTo(resolveText("{\"format\":\"linear\",\"terms\":[]}"));
    }

    @Test
    void refusesUbjsonThatWouldExhaustMemoryOrStack() {
        String prefix = "{i\1a";
        assertRefused(prefix, "truncated");
        assertRefused(prefix + "[$d#l\177\377\377\377", "length is 2147483647");
        assertRefused(prefix + "[$Z#i\1}", "a type with a payload");
        assertRefused(prefix + "[".repeat(100_000), "nesting depth exceeds");
        assertRefused(prefix + "Z}Z", "data follows the document");
    }

    @ParameterizedTest
    @ValueSource(strings = {"synthetic/xgb2-refused-multi-quantile", "synthetic/xgb3-refused-multi-quantile"})
    void refusesMultiTargetModel(String fixtureName) {
        assertThatThrownBy(ModelFixture.of(fixtureName)::importModel).hasMessageContaining("outputs per row");
    }

    @Test
    void refusesOversizedFile(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("model.json");
        try (RandomAccessFile sparseFile = new RandomAccessFile(file.toFile(), "rw")) {
            sparseFile.setLength(ModelImporter.MAX_ARTIFACT_BYTES + 1L);
        }
        assertThatThrownBy(() -> ModelImporter.readArtifact(file))
                .hasMessageContaining("the limit is " + ModelImporter.MAX_ARTIFACT_BYTES);
    }

    @Test
    void enforcesNodeAndCategoryLimits() {
        EnsembleBuilder builder = new EnsembleBuilder();
        IntStream.range(0, TreeEnsemble.MAX_NODE_COUNT).forEach(node -> builder.visitNode(node, 0));
        assertThatThrownBy(() -> builder.visitNode(TreeEnsemble.MAX_NODE_COUNT, 0))
                .hasMessageContaining("nodes");

        assertThat(builder.collectCategories(IntStream.generate(() -> 1).limit(EnsembleBuilder.MAX_CATEGORY_COUNT)))
                .containsExactly(1);
        assertThatThrownBy(() -> builder.collectCategories(IntStream.of(1))).hasMessageContaining("categories");
    }

    @Test
    void logfIsWithinOneUlp() {
        new SplittableRandom(1).doubles(10_000, -3, 3).forEach(exponent -> {
            float x = (float) Math.pow(2, exponent);
            float expected = (float) StrictMath.log(x);
            assertThat(GlibcMath.logf(x)).isBetween(Math.nextDown(expected), Math.nextUp(expected));
        });
    }
}
