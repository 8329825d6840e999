package io.trimfan.model.onnx;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import ai.onnx.proto.OnnxMl.GraphProto;
import ai.onnx.proto.OnnxMl.ModelProto;
import ai.onnx.proto.OnnxMl.OperatorSetIdProto;
import ai.onnx.proto.OnnxMl.StringStringEntryProto;
import ai.onnx.proto.OnnxMl.TensorProto;
import com.google.common.primitives.Bytes;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.model.Network;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Imports an ONNX file. Its input mapping, if any, is in its metadata, so the file alone determines the scores. */
public final class OnnxImporter {
    static final String MAPPING_KEY = "trimfan.input_mapping";

    // Before 13, Softmax has another meaning, and several inputs are attributes.
    private static final int MIN_OPSET_VERSION = 13;
    private static final int MAX_OPSET_VERSION = 25;

    /** With one candidate, {@code Squeeze} and broadcasting would treat the axis of candidates differently. */
    private static final int TRACED_CANDIDATE_COUNT = 2;

    private OnnxImporter() {}

    public static Network importModel(byte[] artifact, Catalog catalog) {
        ModelProto model = parseModel(artifact);
        checkOpset(model);
        GraphTracer.checkNotQuantized(model.getGraph());
        InputMapping mapping = findMapping(model).orElse(InputMapping.EMPTY);
        IdentityHashMap<TensorProto, Tensor> floatInitializers = new IdentityHashMap<>();
        Network network = traceNetwork(model.getGraph(), mapping, catalog, floatInitializers);
        // A leaf imports with only the signature, and the scopes of unread features could select other instructions.
        Catalog signatureCatalog = Catalog.of(network.getSignature().getFeatures());
        return signatureCatalog.getFeatures().size() == catalog.getFeatures().size()
                ? network
                : traceNetwork(model.getGraph(), mapping, signatureCatalog, floatInitializers);
    }

    /** Returns {@code artifact} with an input mapping in its metadata. The result is an ONNX file too. */
    public static byte[] attachMapping(byte[] artifact, byte[] mappingJson) {
        InputMapping mapping = InputMapping.parse(mappingJson);
        Optional<InputMapping> attached = findMapping(parseModel(artifact));
        if (attached.isPresent()) {
            if (!attached.get().equals(mapping)) {
                throw invalidArgument(
                        "the model file already has another input mapping, in metadata '%s'", MAPPING_KEY);
            }
            return artifact;
        }
        // Protocol Buffers parses concatenated messages as their union.
        ModelProto metadata = ModelProto.newBuilder()
                .addMetadataProps(StringStringEntryProto.newBuilder()
                        .setKey(MAPPING_KEY)
                        .setValue(new String(mappingJson, UTF_8)))
                .build();
        return Bytes.concat(artifact, metadata.toByteArray());
    }

    static boolean isDefaultDomain(String domain) {
        return domain.isEmpty() || domain.equals("ai.onnx");
    }

    private static Network traceNetwork(
            GraphProto graph,
            InputMapping mapping,
            Catalog catalog,
            IdentityHashMap<TensorProto, Tensor> floatInitializers) {
        List<GraphInput> inputs = bindInputs(graph, mapping, catalog);
        if (inputs.stream().noneMatch(GraphInput::hasDynamicRows)) {
            return new Trace(graph, inputs, 1, floatInitializers).buildNetwork();
        }
        Trace trace = new Trace(graph, inputs, TRACED_CANDIDATE_COUNT, floatInitializers);
        trace.checkRowsIndependent(new Trace(graph, inputs, TRACED_CANDIDATE_COUNT + 1, floatInitializers));
        return trace.buildNetwork();
    }

    private static List<GraphInput> bindInputs(GraphProto graph, InputMapping mapping, Catalog catalog) {
        Set<String> initializerNames =
                graph.getInitializerList().stream().map(TensorProto::getName).collect(toSet());
        List<GraphInput> inputs = graph.getInputList().stream()
                .filter(input -> !initializerNames.contains(input.getName()))
                .map(input -> GraphInput.bindInput(input, mapping, catalog))
                .toList();
        List<String> inputNames = inputs.stream().map(GraphInput::getName).toList();
        for (String name : mapping.inputs().keySet()) {
            if (!inputNames.contains(name)) {
                throw invalidArgument(
                        "the input mapping names '%.300s', expected one of the inputs %.1000s", name, inputNames);
            }
        }
        return inputs;
    }

    private static ModelProto parseModel(byte[] artifact) {
        try {
            // With aliasing, the weights stay in the artifact.
            CodedInputStream input = UnsafeByteOperations.unsafeWrap(artifact).newCodedInput();
            input.enableAliasing(true);
            return ModelProto.parseFrom(input);
        } catch (IOException e) {
            throw invalidArgument("ONNX model is malformed or truncated: %s", e.getMessage());
        }
    }

    private static void checkOpset(ModelProto model) {
        long version = model.getOpsetImportList().stream()
                .filter(opset -> isDefaultDomain(opset.getDomain()))
                .mapToLong(OperatorSetIdProto::getVersion)
                .findFirst()
                .orElseThrow(() -> invalidArgument("ONNX model names no operator set, so it may be truncated"));
        if (version < MIN_OPSET_VERSION || version > MAX_OPSET_VERSION) {
            throw invalidArgument(
                    "ONNX model has operator set %d, expected %d to %d; export it with another opset_version",
                    version, MIN_OPSET_VERSION, MAX_OPSET_VERSION);
        }
    }

    private static Optional<InputMapping> findMapping(ModelProto model) {
        return model.getMetadataPropsList().stream()
                .filter(property -> property.getKey().equals(MAPPING_KEY))
                .reduce((_, _) -> {
                    throw invalidArgument("ONNX model has metadata '%s' more than once", MAPPING_KEY);
                })
                .map(property -> InputMapping.parse(property.getValueBytes().toByteArray()));
    }
}
