package io.trimfan.model.onnx;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.util.Objects.requireNonNullElse;

import ai.onnx.proto.OnnxMl.AttributeProto;
import ai.onnx.proto.OnnxMl.AttributeProto.AttributeType;
import ai.onnx.proto.OnnxMl.NodeProto;
import com.google.common.primitives.Longs;
import io.trimfan.model.network.ProgramBuilder;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One execution of a node: its input tensors and its attributes. */
final class Node {
    private final NodeProto proto;
    private final List<@Nullable Tensor> inputs;
    private final TensorMath math;
    private final Set<String> readAttributeNames = new HashSet<>();

    /** An omitted optional input is null. */
    Node(NodeProto proto, List<@Nullable Tensor> inputs, TensorMath math) {
        this.proto = proto;
        this.inputs = inputs;
        this.math = math;
    }

    String getOperator() {
        return proto.getOpType();
    }

    TensorMath getMath() {
        return math;
    }

    ProgramBuilder getBuilder() {
        return math.getBuilder();
    }

    int getInputCount() {
        return inputs.size();
    }

    int getOutputCount() {
        return proto.getOutputCount();
    }

    @Nullable
    Tensor findInput(int index) {
        return index < inputs.size() ? inputs.get(index) : null;
    }

    Tensor getInput(int index) {
        Tensor input = findInput(index);
        if (input == null) {
            throw invalidArgument("input %d is missing", index);
        }
        return input;
    }

    Tensor getFloatInput(int index) {
        return getInput(index).requireType(ElementType.FLOAT32);
    }

    /** Returns one or more inputs of the same type. */
    List<Tensor> getVariadicInputs() {
        ElementType type = getInput(0).type();
        return inputs.stream()
                .filter(Objects::nonNull)
                .map(input -> Objects.requireNonNull(input).requireType(type))
                .toList();
    }

    /** Returns the elements of an input that determines a shape or the flow of control. */
    long[] getConstantInput(int index) {
        return math.readConstants(getInput(index));
    }

    /** Returns integers that older operator sets have in an attribute, and newer ones in an optional input. */
    long @Nullable [] findIntegers(String attributeName, int inputIndex) {
        return findInput(inputIndex) != null ? getConstantInput(inputIndex) : findIntegers(attributeName);
    }

    long @Nullable [] findIntegers(String name) {
        AttributeProto attribute = findAttribute(name, AttributeType.INTS);
        return attribute == null ? null : Longs.toArray(attribute.getIntsList());
    }

    long getInteger(String name) {
        return getAttribute(name, AttributeType.INT).getI();
    }

    long getInteger(String name, long defaultValue) {
        AttributeProto attribute = findAttribute(name, AttributeType.INT);
        return attribute == null ? defaultValue : attribute.getI();
    }

    boolean getFlag(String name, boolean defaultValue) {
        return getInteger(name, defaultValue ? 1 : 0) != 0;
    }

    /** Returns the attribute {@code axis} for a tensor of {@code rank} axes. */
    int getAxis(int defaultAxis, int rank) {
        return Shapes.resolveAxis(getInteger("axis", defaultAxis), rank);
    }

    float getFloat(String name, float defaultValue) {
        AttributeProto attribute = findAttribute(name, AttributeType.FLOAT);
        return attribute == null ? defaultValue : attribute.getF();
    }

    /** Returns an attribute that must be one of {@code choices}. The first is the default. */
    String getChoice(String name, String... choices) {
        AttributeProto attribute = findAttribute(name, AttributeType.STRING);
        String value =
                requireNonNullElse(attribute == null ? null : attribute.getS().toStringUtf8(), choices[0]);
        if (!List.of(choices).contains(value)) {
            throw invalidArgument("attribute '%s' is '%.100s', expected one of %s", name, value, List.of(choices));
        }
        return value;
    }

    AttributeProto getAttribute(String name, AttributeType type) {
        AttributeProto attribute = findAttribute(name, type);
        if (attribute == null) {
            throw invalidArgument("attribute '%s' is missing", name);
        }
        return attribute;
    }

    @Nullable
    AttributeProto findAttribute(String name, AttributeType type) {
        readAttributeNames.add(name);
        for (AttributeProto attribute : proto.getAttributeList()) {
            if (attribute.getName().equals(name)) {
                if (attribute.getType() != type) {
                    throw invalidArgument("attribute '%s' has type %s, expected %s", name, attribute.getType(), type);
                }
                return attribute;
            }
        }
        return null;
    }

    /** Accepts attributes that cannot change a result in the supported types. */
    void ignoreAttributes(String... names) {
        readAttributeNames.addAll(List.of(names));
    }

    /** Throws if the operator has not read an attribute, which might change its meaning. */
    void checkAllAttributesRead() {
        for (AttributeProto attribute : proto.getAttributeList()) {
            if (!readAttributeNames.contains(attribute.getName())) {
                throw invalidArgument("attribute '%.100s' is not supported", attribute.getName());
            }
        }
    }
}
