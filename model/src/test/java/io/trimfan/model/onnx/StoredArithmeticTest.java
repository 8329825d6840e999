package io.trimfan.model.onnx;

import static io.trimfan.model.testing.ScoreAssertions.computeReferenceScores;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.model.Model;
import io.trimfan.model.testing.OnnxFixture;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Leaves of two releases serve the same version during an upgrade, so the importer must keep the order and the formulas of
 * its operations. The oracles' tolerance would not show such a change.
 */
class StoredArithmeticTest {
    @ParameterizedTest
    @CsvSource({
        "mlp.legacy, -1153750388",
        "dcn_mmoe.dynamo, -497692913",
        "target_attention.dynamo, -149746742",
        "deep_interest.legacy, 1983747515",
        "pairwise_interactions.dynamo, 1384485396"
    })
    void scoresKeepTheirBits(String name, int expectedHash) throws IOException {
        Model model = OnnxImporter.importModel(new OnnxFixture(name).readArtifact(), OnnxFixture.readCatalog());
        assertThat(Arrays.hashCode(computeReferenceScores(model, OnnxFixture.readRows())))
                .isEqualTo(expectedHash);
    }
}
