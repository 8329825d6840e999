package io.trimfan.microbench.scoring;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.trimfan.model.TreeEnsemble;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;

/** Writes an ensemble as one ONNX TreeEnsembleRegressor node. Field numbers are those of onnx.proto. */
final class OnnxExporter {
    static final String INPUT_NAME = "inputs";

    private static final String OUTPUT_NAME = "scores";
    private static final String DOMAIN = "ai.onnx.ml";

    // Values of AttributeProto.AttributeType and TensorProto.DataType.
    private static final int INT = 2;
    private static final int FLOATS = 6;
    private static final int INTS = 7;
    private static final int STRINGS = 8;
    private static final int FLOAT_TENSOR = 1;

    /** A protobuf message under construction. */
    private static final class Message {
        private final ByteString.Output bytes = ByteString.newOutput();
        private final CodedOutputStream fields = CodedOutputStream.newInstance(bytes);

        ByteString toBytes() throws IOException {
            fields.flush();
            return bytes.toByteString();
        }
    }

    private final Map<String, Message> attributes = new LinkedHashMap<>();

    private OnnxExporter() {}

    static byte[] exportModel(TreeEnsemble ensemble) throws IOException {
        Message graph = new Message();
        graph.fields.writeBytes(1, new OnnxExporter().createNode(ensemble));
        graph.fields.writeString(2, "trees");
        graph.fields.writeBytes(11, createValueInfo(INPUT_NAME));
        graph.fields.writeBytes(12, createValueInfo(OUTPUT_NAME));
        Message operatorSet = new Message();
        operatorSet.fields.writeString(1, DOMAIN);
        operatorSet.fields.writeInt64(2, 3);
        Message model = new Message();
        model.fields.writeInt64(1, 8);
        model.fields.writeBytes(7, graph.toBytes());
        model.fields.writeBytes(8, operatorSet.toBytes());
        return model.toBytes().toByteArray();
    }

    private static ByteString createValueInfo(String name) throws IOException {
        Message tensorType = new Message();
        tensorType.fields.writeInt32(1, FLOAT_TENSOR);
        Message type = new Message();
        type.fields.writeBytes(1, tensorType.toBytes());
        Message valueInfo = new Message();
        valueInfo.fields.writeString(1, name);
        valueInfo.fields.writeBytes(2, type.toBytes());
        return valueInfo.toBytes();
    }

    private ByteString createNode(TreeEnsemble ensemble) throws IOException {
        getAttribute("n_targets", INT).writeInt64(3, 1);
        appendFloat("base_values", (float) ensemble.baseScore());
        for (int treeIndex = 0; treeIndex < ensemble.trees().size(); treeIndex++) {
            appendTree(treeIndex, new NodeArrays(ensemble.trees().get(treeIndex)));
        }
        Message node = new Message();
        node.fields.writeString(1, INPUT_NAME);
        node.fields.writeString(2, OUTPUT_NAME);
        node.fields.writeString(4, "TreeEnsembleRegressor");
        for (Message attribute : attributes.values()) {
            node.fields.writeBytes(5, attribute.toBytes());
        }
        node.fields.writeString(7, DOMAIN);
        return node.toBytes();
    }

    private void appendTree(int treeIndex, NodeArrays tree) throws IOException {
        for (int node = 0; node < tree.values.length; node++) {
            boolean leaf = tree.isLeaf(node);
            appendInt("nodes_treeids", treeIndex);
            appendInt("nodes_nodeids", node);
            appendInt("nodes_featureids", tree.inputIndexes[node]);
            appendInt("nodes_truenodeids", leaf ? 0 : tree.leftChildren[node]);
            appendInt("nodes_falsenodeids", leaf ? 0 : tree.leftChildren[node] + 1);
            appendInt("nodes_missing_value_tracks_true", tree.missingGoesLeft[node] ? 1 : 0);
            appendFloat("nodes_values", leaf ? 0 : tree.values[node]);
            getAttribute("nodes_modes", STRINGS).writeString(9, leaf ? "LEAF" : "BRANCH_LEQ");
            if (leaf) {
                appendInt("target_treeids", treeIndex);
                appendInt("target_nodeids", node);
                appendInt("target_ids", 0);
                appendFloat("target_weights", tree.values[node]);
            }
        }
    }

    private void appendInt(String name, int value) throws IOException {
        getAttribute(name, INTS).writeInt64(8, value);
    }

    private void appendFloat(String name, float value) throws IOException {
        getAttribute(name, FLOATS).writeFloat(7, value);
    }

    private CodedOutputStream getAttribute(String name, int type) throws IOException {
        Message attribute = attributes.get(name);
        if (attribute == null) {
            attribute = new Message();
            attribute.fields.writeString(1, name);
            attribute.fields.writeEnum(20, type);
            attributes.put(name, attribute);
        }
        return attribute.fields;
    }
}
