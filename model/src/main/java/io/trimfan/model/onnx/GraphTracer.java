package io.trimfan.model.onnx;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static io.trimfan.model.onnx.ElementType.BOOL;
import static io.trimfan.model.onnx.ElementType.INT64;

import ai.onnx.proto.OnnxMl.AttributeProto.AttributeType;
import ai.onnx.proto.OnnxMl.GraphProto;
import ai.onnx.proto.OnnxMl.NodeProto;
import ai.onnx.proto.OnnxMl.TensorProto;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Executes the nodes of a graph and its subgraphs on tensors of operands. An error names its node. */
final class GraphTracer {
    static final int MAX_EXECUTED_NODE_COUNT = 200_000;

    /** Bounds the memory of a trace, apart from the file's own constants. */
    static final long MAX_TOTAL_ELEMENT_COUNT = 2L * Shapes.MAX_ELEMENT_COUNT;

    private static final List<Function<Node, @Nullable Tensor>> OPERATOR_GROUPS = List.of(
            ElementOperators::traceNode,
            ActivationOperators::traceNode,
            ReductionOperators::traceNode,
            MatrixOperators::traceNode,
            ShapeOperators::traceNode,
            GatherOperators::traceNode,
            FillOperators::traceNode,
            ConstantOperators::traceNode);

    /** The tensors that a graph can name: its own, and those of the graphs that contain it. */
    record Scope(Map<String, Tensor> tensorByName, @Nullable Scope parent) {
        Tensor getTensor(String name) {
            Tensor tensor = tensorByName.get(name);
            if (tensor != null) {
                return tensor;
            }
            if (parent == null) {
                throw invalidArgument("tensor '%.300s' is not the result of an earlier node", name);
            }
            return parent.getTensor(name);
        }
    }

    private final TensorMath math;
    private final IdentityHashMap<TensorProto, Tensor> floatInitializers;
    private int executedNodeCount;
    private long totalElementCount;

    /** Traces of the same file share {@code floatInitializers}, so that each table is in memory once. */
    GraphTracer(TensorMath math, IdentityHashMap<TensorProto, Tensor> floatInitializers) {
        this.math = math;
        this.floatInitializers = floatInitializers;
    }

    static String describeNode(NodeProto node) {
        return node.getName().isEmpty()
                ? "the %.100s node with outputs %.300s".formatted(node.getOpType(), node.getOutputList())
                : "node '%.300s' (%.100s)".formatted(node.getName(), node.getOpType());
    }

    /** Adds all tensors of {@code graph} to {@code scope}, which must hold its inputs, and returns its outputs. */
    List<Tensor> traceGraph(GraphProto graph, Scope scope) {
        for (TensorProto initializer : graph.getInitializerList()) {
            try {
                scope.tensorByName().put(initializer.getName(), readInitializer(initializer));
            } catch (TrimfanException e) {
                throw new TrimfanException(
                        e.getCode(), e, "initializer '%.300s': %s", initializer.getName(), e.getMessage());
            }
        }
        for (NodeProto node : graph.getNodeList()) {
            try {
                traceNode(node, scope);
            } catch (TrimfanException e) {
                throw new TrimfanException(e.getCode(), e, "%s: %s", describeNode(node), e.getMessage());
            }
        }
        return graph.getOutputList().stream()
                .map(output -> scope.getTensor(output.getName()))
                .toList();
    }

    /** Throws for the first node that no trace could execute, before any of its quantized constants is refused. */
    static void checkNotQuantized(GraphProto graph) {
        for (NodeProto node : graph.getNodeList()) {
            if (node.getOpType().startsWith("DynamicQuantize")) {
                throw invalidArgument(
                        "%s: it derives a scale from all candidates, so a score would depend on the other rows of its"
                                + " batch; publish the model without quantization",
                        describeNode(node));
            }
        }
    }

    private Tensor readInitializer(TensorProto initializer) {
        return initializer.getDataType() == TensorProto.DataType.FLOAT_VALUE
                ? floatInitializers.computeIfAbsent(
                        initializer, _ -> TensorReader.readTensor(initializer, math.getBuilder()))
                : TensorReader.readTensor(initializer, math.getBuilder());
    }

    private void traceNode(NodeProto proto, Scope scope) {
        countExecution();
        if (!OnnxImporter.isDefaultDomain(proto.getDomain())) {
            throw invalidArgument("operators of domain '%.100s' are not supported", proto.getDomain());
        }
        List<@Nullable Tensor> inputs = new ArrayList<>();
        proto.getInputList().forEach(name -> inputs.add(name.isEmpty() ? null : scope.getTensor(name)));
        Node node = new Node(proto, inputs, math);
        List<Tensor> outputs = switch (node.getOperator()) {
            case "Split" -> ShapeOperators.splitInput(node);
            case "If" -> traceBranch(node, scope);
            case "Loop" -> unrollLoop(node, scope);
            default -> List.of(traceOperator(node));
        };
        node.checkAllAttributesRead();
        // Outputs beyond those, such as the mask of Dropout, are refused only if a node reads them.
        for (int index = 0; index < Math.min(outputs.size(), proto.getOutputCount()); index++) {
            totalElementCount += outputs.get(index).getSize();
            scope.tensorByName().put(proto.getOutput(index), outputs.get(index));
        }
        if (totalElementCount > MAX_TOTAL_ELEMENT_COUNT) {
            throw new TrimfanException(
                    Code.TOO_LARGE,
                    "the graph exceeds the limit of %d elements in all results",
                    MAX_TOTAL_ELEMENT_COUNT);
        }
    }

    private static Tensor traceOperator(Node node) {
        for (Function<Node, @Nullable Tensor> group : OPERATOR_GROUPS) {
            Tensor output = group.apply(node);
            if (output != null) {
                return output;
            }
        }
        throw invalidArgument("the operator is not supported");
    }

    private List<Tensor> traceBranch(Node node, Scope scope) {
        GraphProto thenBranch =
                node.getAttribute("then_branch", AttributeType.GRAPH).getG();
        GraphProto elseBranch =
                node.getAttribute("else_branch", AttributeType.GRAPH).getG();
        return traceSubgraph(math.readConstant(node.getInput(0)) != 0 ? thenBranch : elseBranch, List.of(), scope);
    }

    private List<Tensor> unrollLoop(Node node, Scope scope) {
        GraphProto body = node.getAttribute("body", AttributeType.GRAPH).getG();
        long tripCount = node.findInput(0) == null ? Long.MAX_VALUE : math.readConstant(node.getInput(0));
        boolean hasCondition = node.findInput(1) != null;
        // The condition, and then the loop-carried values.
        List<Tensor> state = Lists.newArrayList(hasCondition ? node.getInput(1) : math.ofNumber(BOOL, 1));
        IntStream.range(2, node.getInputCount()).mapToObj(node::getInput).forEach(state::add);
        int stateSize = state.size();
        if (body.getOutputCount() < stateSize) {
            throw invalidArgument("its body has %d outputs, expected at least %d", body.getOutputCount(), stateSize);
        }
        List<List<Tensor>> scans = Stream.<List<Tensor>>generate(ArrayList::new)
                .limit(body.getOutputCount() - stateSize)
                .toList();
        for (long trip = 0; trip < tripCount && (!hasCondition || math.readConstant(state.getFirst()) != 0); trip++) {
            countExecution();
            List<Tensor> inputs = Lists.newArrayList(math.ofNumber(INT64, trip));
            inputs.addAll(state);
            List<Tensor> outputs = traceSubgraph(body, inputs, scope);
            state = outputs.subList(0, stateSize);
            for (int index = 0; index < scans.size(); index++) {
                Tensor element = outputs.get(stateSize + index);
                scans.get(index).add(element.withShape(Ints.concat(new int[] {1}, element.shape())));
            }
        }
        List<Tensor> results = new ArrayList<>(state.subList(1, stateSize));
        for (List<Tensor> scan : scans) {
            if (scan.isEmpty()) {
                throw invalidArgument("it has a scan output and no iteration");
            }
            results.add(ShapeOperators.concatenateTensors(scan, 0));
        }
        return results;
    }

    private List<Tensor> traceSubgraph(GraphProto graph, List<Tensor> inputs, Scope parent) {
        if (graph.getInputCount() != inputs.size()) {
            throw invalidArgument("its subgraph has %d inputs, expected %d", graph.getInputCount(), inputs.size());
        }
        Scope scope = new Scope(new HashMap<>(), parent);
        for (int index = 0; index < inputs.size(); index++) {
            scope.tensorByName().put(graph.getInput(index).getName(), inputs.get(index));
        }
        return traceGraph(graph, scope);
    }

    private void countExecution() {
        if (++executedNodeCount > MAX_EXECUTED_NODE_COUNT) {
            throw new TrimfanException(
                    Code.TOO_LARGE, "the graph exceeds the limit of %d executed nodes", MAX_EXECUTED_NODE_COUNT);
        }
    }
}
