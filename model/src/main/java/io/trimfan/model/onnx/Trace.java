package io.trimfan.model.onnx;

import static io.trimfan.core.TrimfanException.invalidArgument;

import ai.onnx.proto.OnnxMl.GraphProto;
import ai.onnx.proto.OnnxMl.NodeProto;
import ai.onnx.proto.OnnxMl.TensorProto;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.model.Model;
import io.trimfan.model.Network;
import io.trimfan.model.network.ProgramBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** The result of executing a graph for one request with a few candidates. */
final class Trace {
    private final GraphProto graph;
    private final int candidateCount;
    private final ProgramBuilder builder = new ProgramBuilder();
    private final Map<String, Tensor> tensorByName = new HashMap<>();
    private final List<String> outputNames = new ArrayList<>();

    /** For each of {@code outputNames}, the operand of each candidate. */
    private final List<int[]> outputColumns = new ArrayList<>();

    Trace(
            GraphProto graph,
            List<GraphInput> inputs,
            int candidateCount,
            IdentityHashMap<TensorProto, Tensor> floatInitializers) {
        this.graph = graph;
        this.candidateCount = candidateCount;
        inputs.forEach(input -> tensorByName.put(input.getName(), input.createTensor(builder, candidateCount)));
        TensorMath math = new TensorMath(builder);
        List<Tensor> outputs =
                new GraphTracer(math, floatInitializers).traceGraph(graph, new GraphTracer.Scope(tensorByName, null));
        for (int index = 0; index < outputs.size(); index++) {
            addOutput(graph.getOutput(index).getName(), math.castTensor(outputs.get(index), ElementType.FLOAT32));
        }
        if (outputNames.isEmpty() || Set.copyOf(outputNames).size() < outputNames.size()) {
            throw invalidArgument("the graph has outputs %.300s, expected one or more distinct names", outputNames);
        }
    }

    Network buildNetwork() {
        return new Network(
                builder.buildProgram(
                        outputColumns.stream().mapToInt(column -> column[0]).toArray()),
                outputNames);
    }

    /** Throws unless each candidate of both traces gets the same expressions, of only its own and the shared features. */
    void checkRowsIndependent(Trace other) {
        if (!outputNames.equals(other.outputNames)) {
            throw createDependenceError(other, "the number of outputs");
        }
        for (int output = 0; output < outputNames.size(); output++) {
            long fingerprint = builder.getFingerprint(outputColumns.get(output)[0]);
            if (!hasExpression(output, fingerprint) || !other.hasExpression(output, fingerprint)) {
                throw createDependenceError(other, "output '%.300s'".formatted(outputNames.get(output)));
            }
        }
    }

    private void addOutput(String name, Tensor tensor) {
        int rowCount = candidateCount == 1 || tensor.getRank() == 0 ? 1 : tensor.shape()[0];
        boolean isShared = Arrays.stream(tensor.operands()).allMatch(builder::isShared);
        if (tensor.getSize() == 0 || (rowCount != candidateCount && !(rowCount == 1 && isShared))) {
            throw invalidArgument(
                    "output '%.300s' has shape %s for %d candidates, expected one row per candidate",
                    name, Arrays.toString(tensor.shape()), candidateCount);
        }
        int columnCount = tensor.getSize() / rowCount;
        if (outputNames.size() + columnCount > Model.MAX_OUTPUT_COUNT) {
            throw new TrimfanException(
                    Code.TOO_LARGE,
                    "output '%.300s' has %d columns, and the limit of all outputs is %d",
                    name,
                    columnCount,
                    Model.MAX_OUTPUT_COUNT);
        }
        Tensor columns = tensor.withShape(rowCount, columnCount)
                .broadcastTo(new int[] {candidateCount, columnCount})
                .transposeAxes(1, 0);
        for (int column = 0; column < columnCount; column++) {
            outputNames.add(columnCount == 1 ? name : name + "." + column);
            outputColumns.add(columns.copyPart(column, candidateCount));
        }
    }

    private boolean hasExpression(int output, long fingerprint) {
        int[] column = outputColumns.get(output);
        return IntStream.range(0, candidateCount)
                .allMatch(row -> builder.getFingerprint(column[row]) == fingerprint
                        && (builder.isShared(column[row]) || builder.getCandidateIndex(column[row]) == row));
    }

    /** Blames the first node whose floats differ between the traces, or else the last one. */
    private TrimfanException createDependenceError(Trace other, String subject) {
        String source = graph.getNodeList().stream()
                .filter(node -> !Arrays.equals(listFingerprints(node), other.listFingerprints(node)))
                .findFirst()
                .or(() -> graph.getNodeList().reversed().stream().findFirst())
                .map(GraphTracer::describeNode)
                .orElse("the graph");
        return invalidArgument(
                "%s: %s depends on the other rows of a batch: on their number, their order or their values",
                source, subject);
    }

    private long[] listFingerprints(NodeProto node) {
        return node.getOutputList().stream()
                .map(tensorByName::get)
                .filter(tensor -> tensor != null && tensor.type() == ElementType.FLOAT32)
                .flatMapToInt(tensor -> Arrays.stream(tensor.operands()))
                .mapToLong(builder::getFingerprint)
                .distinct()
                .sorted()
                .toArray();
    }
}
