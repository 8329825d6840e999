package io.trimfan.model.onnx;

import static io.trimfan.core.feature.Scope.CANDIDATE;
import static io.trimfan.core.feature.Scope.USER;
import static io.trimfan.core.feature.ValueType.FLOAT32;
import static io.trimfan.core.feature.ValueType.INT64;
import static io.trimfan.model.testing.ScoreAssertions.assertClose;
import static io.trimfan.model.testing.ScoreAssertions.computeEqualScores;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ai.onnx.proto.OnnxMl.ModelProto;
import ai.onnx.proto.OnnxMl.TensorProto;
import ai.onnxruntime.OrtException;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.model.Network;
import io.trimfan.model.network.Program;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares small graphs with ONNX Runtime, and checks what the importer refuses. */
class OperatorTest {
    private static final String INPUTS =
            "input u FLOAT 1,6; input v FLOAT rows,6; input x FLOAT rows,2,3; input i INT64 rows,3; ";
    private static final Feature U = Feature.of("u", USER, FLOAT32).withDimension(6);
    private static final Feature V = Feature.of("v", CANDIDATE, FLOAT32).withDimension(6);
    private static final Feature X = Feature.of("x", CANDIDATE, FLOAT32).withDimension(6);
    private static final Feature I = Feature.of("i", CANDIDATE, INT64).withDimension(3);
    private static final Catalog CATALOG = Catalog.of(List.of(U, V, X, I));

    /** The elements of {@code i} are from -3 to 2. */
    private static final List<Map<String, FeatureValue>> ROWS = IntStream.range(0, 7)
            .mapToObj(row -> Map.of(
                    "u", createFloats(U, 0),
                    "v", createFloats(V, 100 + row),
                    "x", createFloats(X, 200 + row),
                    "i", FeatureValue.ofLongs(I, row % 6 - 3, (row * 5) % 3, -row % 4)))
            .toList();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Abs",
                "Neg",
                "Sign",
                "Reciprocal",
                "Exp",
                "Log",
                "Sqrt",
                "Sin",
                "Cos",
                "Floor",
                "Ceil",
                "Round",
                "Relu",
                "LeakyRelu",
                "LeakyRelu alpha=0.3",
                "Elu",
                "Elu alpha=0.3",
                "Selu",
                "Sigmoid",
                "HardSigmoid",
                "HardSwish",
                "Tanh",
                "Softplus",
                "Softsign",
                "ReduceLogSumExp [2]",
                "Pad [0,1,0,0,0,2]",
                "Pad [1,2] 0.5 [-1]",
                "Mish",
                "Erf",
                "Gelu",
                "Gelu approximate=tanh",
                "Softmax",
                "Softmax axis=1",
                "LogSoftmax",
                "Identity",
                "Dropout",
                "Flatten",
                "Transpose perm=[0,2,1]",
                "Trilu",
                "Trilu 1 upper=0",
                "PRelu [0.1,0.2,0.3]",
                "Pow 2",
                "Pow 3.0",
                "Pow -2.0",
                "Mod 0.7 fmod=1",
                "Clip -1.0",
                "Clip _ 1.0",
                "Clip -0.5 2.0",
                "Sum x 1.0",
                "Mean x 1.0",
                "Min 0.5",
                "Max 0.5 x",
                "Sub <2,1>",
                "Div <3>",
                "ReduceSum [1]",
                "ReduceSum [2,1] keepdims=0",
                "ReduceSum noop_with_empty_axes=1",
                "ReduceMean [-1]",
                "ReduceMax [1]",
                "ReduceMin [2]",
                "ReduceProd [1]",
                "ReduceL1 [2]",
                "ReduceL2 [2]",
                "ReduceSumSquare [1]",
                "CumSum 2",
                "LayerNormalization <3>",
                "LayerNormalization <2,3> <2,3> axis=1 epsilon=0.1",
                "RMSNormalization <3>",
                "BatchNormalization <2> <2> <2> [0.5,2.0]",
                "Reshape [0,3,-1]",
                "Unsqueeze [1,-1]",
                "Tile [1,2,3]",
                "Concat x axis=-1",
                "Slice [1] [9] [2]",
                "Slice [-1,5] [-9,0] [1,2] [-1,-2]",
                "Gather [2,0,-1] axis=2",
                "Gather 1 axis=1",
                "MatMul <3,7>",
                "MatMul <3>",
                "Einsum equation=bij->bj",
                "Einsum <3,4> equation=bij,jk->bki",
                "Einsum x <2> equation=bij,bkj,k->bi"
            })
    void operatorOnOneInputIsCloseToOnnxRuntime(String operator) throws OrtException {
        assertCloseToOracle("y = " + operator.replaceFirst(" |$", " x "));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "y = Gemm v <6,70> <70> alpha=0.5 beta=2.0",
                "y = Gemm v <6,6> v transB=1",
                "t = Transpose v; y = Gemm t <6,2> transA=1",
                "t = Transpose v; p = MatMul <5,6> t; y = Transpose p",
                "w = Reshape u [3,2]; y = MatMul x w",
                "w = Reshape u [3,2]; p = MatMul w <2,70>; y = MatMul x p",
                "t = Transpose x perm=[0,2,1]; y = MatMul x t",
                "w = MatMul <6,2> <2,3>; y = MatMul v w",
                "s = Shape v; e = Expand u s; c = Concat v e axis=1; y = Gemm c <12,5> <5>",
                "s = Shape v; y = Expand u s",
                "a,y = Split v [2,4] axis=1",
                "a,b,y = Split v axis=1 num_outputs=3",
                "r = ReduceSum v [1]; y = Squeeze r",
                "r = Reshape x [-1,3]; m = MatMul r <3,2>; y = Reshape m [-1,4]",
                "t = Transpose x perm=[1,0,2]; r = Reshape t [-1,3]; e = Exp r; s = Reshape e [2,-1,3]; y = Transpose s perm=[1,0,2]",
                "y = Gather <3,5> i",
                "g = Gather <2,3> i axis=1; y = Transpose g perm=[1,0,2]",
                "w = Reshape u [3,2]; y = Gather w i",
                "g = Gather [7,-9,11] i; y = Cast g to=1",
                "g = Gather [7,-9000000001,11] i; m = Mod g 5; y = Cast m to=1",
                "y = GatherElements v i axis=1",
                "t = Unsqueeze i [1]; y = GatherElements x t axis=2",
                "y = GatherND <3,3,3,2> i",
                "a = Mul i 7; b = Sub a 2; c = Div b 3; d = Mod c -4; e = Mod b 4 fmod=1; f = Add d e; y = Cast f to=1",
                "a = Abs i; b = Neg i; c = Max a b; d = Sign i; e = Min c d; f = Clip e 0 1; y = Cast f to=1",
                "a = Mul i 3000000000; b = Cast a to=6; c = Add b b; y = Cast c to=1",
                "a = Cast x to=7; b = ReduceSum a [1]; y = Cast b to=1",
                "a = Less v u; b = GreaterOrEqual v 0.5; c = And a b; d = Xor a b; e = Or c d; y = Where e v u",
                "a = Greater i 0; b = LessOrEqual i -2; c = Not b; d = Equal a c; e = Where d i 9; y = Cast e to=1",
                "a = Cast i to=9; y = CastLike a v",
                "a = Log v; b = IsNaN a; y = Where b u a",
                "a = Relu v; b = Log a; c = IsInf b; d = IsInf b detect_negative=0; e = Xor c d; y = Cast e to=1",
                "r = Round x; a = ArgMax r axis=2; y = Cast a to=1",
                "a = ArgMin i axis=1 keepdims=0 select_last_index=1; y = Cast a to=1",
                "a = Mul i 2; y = OneHot a 4 [0.5,3.0]",
                "y = OneHot i 4 [0.5,3.0] axis=1",
                "t = Transpose v; k = Reshape [4,-6] [2,1]; n = Gather t [1,2]; s = ScatterND t k n; y = Transpose s",
                "n = Slice x [0] [2] [2]; s = Shape n; k = Expand [2,-3] s; y = ScatterElements x k n axis=2",
                "r = Range 0.5 3.5 0.5; y = Mul v r",
                "r = Range 4 -8 -2; c = Cast r to=1; y = Mul v c",
                "s = Shape v; z = ConstantOfShape s; y = Add v z",
                "s = Size u; c = Constant value_int=2; d = Div s c; f = Cast d to=1; y = Mul v f"
            })
    void graphIsCloseToOnnxRuntime(String nodes) throws OrtException {
        assertCloseToOracle(nodes);
    }

    @Test
    void controlFlowOnConstantsIsUnrolled() throws OrtException {
        assertCloseToOracle(TestGraphs.parseModel(
                INPUTS + "t = Less 0 1; f = Not t; b = If f then_branch=@then else_branch=@else;"
                        + " a,scan = Loop 9 t b body=@body; s = ReduceSum scan [0] keepdims=0; y = Add a s",
                Map.of(
                        "@then", "p = Neg v; output p FLOAT",
                        "@else", "q = Abs v; output q FLOAT",
                        "@body",
                                "input n INT64 ,; input c BOOL ,; input old FLOAT; more = Less n 2; new = Mul old u;"
                                        + " item = Sin old; output more BOOL; output new FLOAT; output item FLOAT")));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            a = Relu v; y = Hardmax a                                 | node 'y' (Hardmax): the operator is not supported
            y = Relu v slope=2                                        | node 'y' (Relu): attribute 'slope' is not supported
            a = Cast v to=11; y = Cast a to=1                         | node 'a' (Cast): element type DOUBLE is not supported
            a = Softmax v axis=0; y = Relu a                          | node 'a' (Softmax): it combines values of different candidates
            m = ReduceMean v [0]; y = Sub v m                         | node 'm' (ReduceMean): it combines values of different candidates
            t = Transpose v; p = MatMul v t; y = MatMul p v           | node 'p' (MatMul): it combines values of different candidates
            a = CumSum v 0; y = Relu a                                | node 'a' (CumSum): it combines values of different candidates
            s = Size v; n = Cast s to=1; y = Div v n                  | node 'n' (Cast): output 'y.0' depends on the other rows
            s = Shape v; e = Expand u s; t = ReduceSum e [0]; y = Mul v t | node 't' (ReduceSum): output 'y.0' depends on the other rows
            y = Slice v [-1] [-99] [0] [-1]                           | node 'y' (Slice): output 'y.0' depends on the other rows
            s = Shape v; n = Gather s 0; r = Range 0 n 1; p = Gather <9,6> r; y = Add v p | node 'p' (Gather): output 'y.0' depends on the other rows
            y = Gather v 0                                            | output 'y' has shape [6] for 2 candidates
            q,s,z = DynamicQuantizeLinear v; y = Cast q to=1          | node 'q' (DynamicQuantizeLinear): it derives a scale from all candidates
            y = BatchNormalization x <2> <2> <2> <2> training_mode=1  | node 'y' (BatchNormalization): it is in training mode
            t = Less 0 1; y = Dropout v 0.5 t                         | node 'y' (Dropout): it is in training mode
            s = Gather i 0; y = Reshape v s                           | node 'y' (Reshape): a shape, range or condition depends on feature values
            y = Gather v 6 axis=1                                     | node 'y' (Gather): constant index 6 is out of range for dimension 6
            y = Add v x                                               | node 'y' (Add): shapes [2, 6] and [2, 2, 3] do not broadcast
            y = Add v w                                               | node 'y' (Add): tensor 'w' is not the result of an earlier node
            y = Expand v [9999,9999,1,1]                              | node 'y' (Expand): a tensor of shape [9999, 9999, 1, 1] exceeds the limit
            t = Tile v [1,50000]; e = Exp t; y = ReduceSum e [1]      | node 'e' (Exp): the graph exceeds the limit of 250000 values per candidate
            t = Tile x [1,25,333]; y = MatMul t <999,500>             | node 'y' (MatMul): the graph exceeds the limit of 20000000 operations per candidate
            y = Tile v [1,50]                                         | output 'y' has 300 columns, and the limit of all outputs is 256
            """)
    void refusalNamesTheNode(String nodes, String expectedMessage) {
        assertRefused(TestGraphs.parseModel(INPUTS + nodes), expectedMessage);
    }

    @Test
    void endlessLoopIsRefused() {
        assertRefused(
                TestGraphs.parseModel(
                        INPUTS + "y = Loop _ _ v body=@body",
                        Map.of("@body", "input n INT64; input c BOOL; input a FLOAT; output c BOOL; output a FLOAT")),
                "node 'y' (Loop): the graph exceeds the limit of 200000 executed nodes");
    }

    @Test
    void unsupportedFileIsRefused() {
        ModelProto.Builder model = TestGraphs.parseModel(INPUTS + "y = MatMul v <6,1>");
        model.getGraphBuilder().getNodeBuilder(0).setDomain("com.example");
        assertRefused(model, "node 'y' (MatMul): operators of domain 'com.example' are not supported");
        model.getGraphBuilder().getInitializerBuilder(0).setDataLocation(TensorProto.DataLocation.EXTERNAL);
        assertRefused(model, "export the model with external_data=False");
        model.getOpsetImportBuilder(0).setVersion(12);
        assertRefused(model, "operator set 12, expected 13 to 25");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                // In each, a comparison or the selection of another branch would hide a NaN.
                "a = Sub i 1; g = Gather <3> a; c = Less g 0.0; y = Cast c to=1",
                "a = Sub i 1; w = Reshape u [3,2]; g = Gather w a; c = Less g 0.0; y = Cast c to=1",
                "a = Add i 3; d = Div 6 a; c = Equal a 0; w = Where c 0 d; y = Cast w to=1",
                "a = Add i 3; f = Cast a to=1; r = Reciprocal f; t = Cast r to=7; y = Cast t to=1"
            })
    void undefinedOperationLeavesOnlyItsCandidateUnscored(String nodes) {
        Network network = importModel(TestGraphs.parseModel(INPUTS + nodes));
        float[] scores = computeEqualScores(network, ROWS);
        for (int index = 0; index < scores.length; index++) {
            FeatureValue integers =
                    ROWS.get(index / network.getOutputNames().size()).get("i");
            assertThat(Float.isNaN(scores[index]))
                    .as("whether score %d is NaN, with i=%s", index, integers)
                    .isEqualTo(IntStream.range(0, 3).anyMatch(element -> integers.getLong(element) == -3));
        }
    }

    @Test
    void userIndexOutOfRangeLeavesEveryCandidateUnscored() {
        Network network = importModel(TestGraphs.parseModel(
                INPUTS + "a = Abs u; b = Add a 2.0; c = Cast b to=7; g = Gather <2> c; y = Add v g"));
        assertThat(computeEqualScores(network, ROWS)).containsOnly(Float.NaN);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            e = Exp x; y = Add v u                                     | u v
            f = Flatten x; c = Concat v f axis=1; y = Slice c [6] [8] [1] | x
            f = Flatten x; m = Mul f 0.0; y = Add v m                  | v
            f = Flatten x; c = Concat v f axis=1; z = ConstantOfShape [6,2]; w = Concat z <6,2> axis=0; y = MatMul c w | x
            s = Shape v; y = Expand u s                                | u
            """)
    void signatureHasOnlyTheFeaturesThatReachAnOutput(String nodes, String expectedNames) {
        assertThat(importModel(TestGraphs.parseModel(INPUTS + nodes))
                        .getSignature()
                        .getFeatures())
                .map(Feature::name)
                .containsExactly(expectedNames.split(" "));
    }

    @ParameterizedTest
    @ValueSource(strings = {"input u FLOAT 1,6; s = Shape v; e = Expand u s", "input u FLOAT rows,6; e = Identity u"})
    void userPartOfALayerIsComputedOncePerRequest(String userNodes) throws OrtException {
        ModelProto.Builder model = TestGraphs.parseModel(
                "input v FLOAT rows,6; " + userNodes + "; a = Exp e; c = Concat v a axis=1; y = Gemm c <12,5> <5>");
        Program program = importModel(model).getProgram();
        assertThat(Program.countOperations(program.candidateStage())).isEqualTo(6 + 6 * 5);
        assertCloseToOracle(model);
    }

    @Test
    void graphForOneRowScoresEachCandidateSeparately() {
        Network network = importModel(TestGraphs.parseModel("input v FLOAT 1,6; y = ReduceMax v keepdims=0"));
        Network dynamicNetwork = importModel(TestGraphs.parseModel(INPUTS + "y = ReduceMax v [1]"));
        assertThat(computeEqualScores(network, ROWS)).isEqualTo(computeEqualScores(dynamicNetwork, ROWS));
    }

    @Test
    void outputsAreNamedByTensorAndColumn() {
        ModelProto.Builder model =
                TestGraphs.parseModel(INPUTS + "b = MatMul v <6,2>; y = MatMul v <6>; output b FLOAT");
        assertThat(importModel(model).getOutputNames()).containsExactly("b.0", "b.1", "y");
    }

    private static void assertCloseToOracle(String nodes) throws OrtException {
        assertCloseToOracle(TestGraphs.parseModel(INPUTS + nodes));
    }

    private static void assertCloseToOracle(ModelProto.Builder model) throws OrtException {
        assertClose(
                computeEqualScores(importModel(model), ROWS),
                OnnxRuntimeOracle.scoreRows(model.build().toByteArray(), ROWS),
                2e-6);
    }

    private static void assertRefused(ModelProto.Builder model, String expectedMessage) {
        assertThatThrownBy(() -> importModel(model))
                .isInstanceOf(TrimfanException.class)
                .hasMessageContaining(expectedMessage);
    }

    private static Network importModel(ModelProto.Builder model) {
        return OnnxImporter.importModel(model.build().toByteArray(), CATALOG);
    }

    private static FeatureValue createFloats(Feature feature, long seed) {
        return FeatureValue.ofDoubles(
                feature, new Random(seed * 7919).doubles(6, -3, 3).toArray());
    }
}
