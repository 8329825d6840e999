package io.trimfan.model.onnx;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import ai.onnx.proto.OnnxMl.TensorShapeProto.Dimension;
import ai.onnx.proto.OnnxMl.TypeProto;
import ai.onnx.proto.OnnxMl.ValueInfoProto;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Floats;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.ValueType;
import io.trimfan.model.FeatureElement;
import io.trimfan.model.network.Input;
import io.trimfan.model.network.Operation;
import io.trimfan.model.network.ProgramBuilder;
import io.trimfan.model.network.ScalarType;
import io.trimfan.model.onnx.InputMapping.Entry;
import io.trimfan.model.onnx.InputMapping.Side;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An input of a graph, and the feature behind each of its elements. A binding is checked only if its element reaches an
 * output, so the catalog need not have the other features.
 */
final class GraphInput {
    private final String name;
    private final Entry entry;
    private final Catalog catalog;
    private final ElementType type;
    private final boolean hasDynamicRows;

    /** The axes after the first. */
    private final int[] rowShape;

    private final int elementCount;

    /** By element. Null if the catalog does not have its feature. */
    private final List<@Nullable FeatureElement> elements = new ArrayList<>();

    private GraphInput(ValueInfoProto proto, Entry entry, Catalog catalog) {
        name = proto.getName();
        this.entry = entry;
        this.catalog = catalog;
        TypeProto.Tensor tensorType = proto.getType().getTensorType();
        type = ElementType.of(tensorType.getElemType());
        List<Dimension> axes = tensorType.getShape().getDimList();
        hasDynamicRows = !axes.isEmpty() && !axes.getFirst().hasDimValue();
        if (axes.isEmpty() || (!hasDynamicRows && axes.getFirst().getDimValue() != 1)) {
            throw invalidArgument(
                    "its first axis is %s, expected a dynamic axis of candidates, or dimension 1",
                    axes.isEmpty() ? "missing" : "fixed at " + axes.getFirst().getDimValue());
        }
        rowShape = resolveRowShape(axes.subList(1, axes.size()), entry.length());
        elementCount = Shapes.countElements(rowShape);
        if (elementCount > Feature.MAX_LIST_LENGTH) {
            throw invalidArgument("it has %d elements per row, the limit is %d", elementCount, Feature.MAX_LIST_LENGTH);
        }
        if (entry.features() != null && entry.features().size() != elementCount) {
            throw invalidArgument(
                    "'features' has %d names, expected %d: one per element",
                    entry.features().size(), elementCount);
        }
        for (int index = 0; index < elementCount; index++) {
            elements.add(findElement(index));
        }
    }

    static GraphInput bindInput(ValueInfoProto proto, InputMapping mapping, Catalog catalog) {
        String name = proto.getName();
        return nameErrors(name, () -> new GraphInput(proto, mapping.inputs().getOrDefault(name, Entry.EMPTY), catalog));
    }

    String getName() {
        return name;
    }

    boolean hasDynamicRows() {
        return hasDynamicRows;
    }

    /** Returns the input of a request with {@code candidateCount} candidates. */
    Tensor createTensor(ProgramBuilder builder, int candidateCount) {
        long nameHash = Hashing.murmur3_128().hashString(name, UTF_8).asLong();
        int rowCount = hasDynamicRows ? candidateCount : 1;
        int[] operands = new int[rowCount * elementCount];
        for (int position = 0; position < operands.length; position++) {
            int row = position / elementCount;
            int index = position % elementCount;
            FeatureElement element = elements.get(index);
            boolean perCandidate = element != null && element.feature().scope().isPerCandidate();
            if (perCandidate && rowCount < candidateCount) {
                throw invalidArgument(
                        "input '%.300s' reads the %s feature '%s', but its first axis is fixed at 1 while that of"
                                + " another input is dynamic",
                        name, element.feature().scope(), element.feature().name());
            }
            operands[position] = perCandidate || row == 0
                    ? builder.addInput(
                            perCandidate ? row : ProgramBuilder.ALL_CANDIDATES,
                            nameHash + index,
                            () -> nameErrors(name, () -> createInput(index)))
                    : operands[index];
        }
        return new Tensor(type, Ints.concat(new int[] {rowCount}, rowShape), operands);
    }

    private static <T> T nameErrors(String inputName, Supplier<T> action) {
        try {
            return action.get();
        } catch (TrimfanException e) {
            throw new TrimfanException(e.getCode(), e, "input '%.300s': %s", inputName, e.getMessage());
        }
    }

    private static int[] resolveRowShape(List<Dimension> axes, @Nullable Integer length) {
        long dynamicCount = axes.stream().filter(axis -> !axis.hasDimValue()).count();
        if (dynamicCount != (length == null ? 0 : 1)) {
            throw invalidArgument(
                    "it has %d dynamic axes after the first, expected one if its mapping has 'length', and else none",
                    dynamicCount);
        }
        return Shapes.toShape(axes.stream()
                .mapToLong(axis -> axis.hasDimValue() ? axis.getDimValue() : requireNonNullElse(length, 0))
                .toArray());
    }

    private String getFeatureName(int index) {
        return entry.features() != null ? entry.features().get(index) : requireNonNullElse(entry.feature(), name);
    }

    private @Nullable FeatureElement findElement(int index) {
        if (entry.features() != null) {
            return FeatureElement.findElement(getFeatureName(index), catalog);
        }
        Feature feature = catalog.findFeature(getFeatureName(index));
        return feature == null ? null : new FeatureElement(feature, index);
    }

    private Input createInput(int index) {
        FeatureElement element = elements.get(index);
        if (element == null) {
            throw invalidArgument(
                    "feature '%.300s' is missing from the catalog; add it, or map the input with --input-mapping",
                    getFeatureName(index));
        }
        Feature feature = element.feature();
        checkFeature(feature);
        String nullValue = entry.findNullValue(getFeatureName(index));
        if (feature.nullable() && nullValue == null) {
            throw invalidArgument(
                    "feature '%s' is nullable, so the input mapping must state 'null_value'", feature.name());
        }
        return new Input(
                feature,
                element.elementIndex(),
                type.isInteger() ? ScalarType.INTEGER : ScalarType.FLOAT,
                nullValue == null ? 0 : parseValue("null_value", nullValue),
                feature.list() ? createListShape(feature) : null);
    }

    private void checkFeature(Feature feature) {
        ValueType featureType = feature.type();
        boolean isConvertible = switch (type) {
            case FLOAT32 -> !feature.isVariableLength();
            case INT64 -> !feature.isString() && !featureType.isFloatingPoint();
            case INT32 ->
                List.of(ValueType.BOOL, ValueType.INT8, ValueType.INT32).contains(featureType);
            case BOOL -> featureType == ValueType.BOOL;
        };
        if (!isConvertible) {
            throw invalidArgument(
                    "it has type %s, which cannot hold feature '%s' of type %s",
                    type, feature.name(), feature.list() ? "ID list" : featureType);
        }
        if (!feature.list() && entry.hasListSettings()) {
            throw invalidArgument("its mapping pads or truncates feature '%s', which is not a list", feature.name());
        }
        if (!feature.list() && entry.features() == null && feature.getElementCount() != elementCount) {
            throw invalidArgument(
                    "it has %d elements per row, but feature '%s' has %d",
                    elementCount, feature.name(), feature.getElementCount());
        }
    }

    private Input.ListShape createListShape(Feature feature) {
        if (entry.padValue() == null || entry.padSide() == null || entry.truncateSide() == null) {
            throw invalidArgument(
                    "feature '%s' is an ID list, so the input mapping must state 'pad_value', 'pad_side' and"
                            + " 'truncate_side'",
                    feature.name());
        }
        return new Input.ListShape(
                elementCount,
                parseValue("pad_value", entry.padValue()),
                entry.padSide() == Side.START,
                entry.truncateSide() == Side.START);
    }

    /** Returns a value of the input's type, as a program holds it. */
    private long parseValue(String key, String text) {
        Number value = switch (type) {
            case FLOAT32 -> Floats.tryParse(text);
            case INT64 -> Longs.tryParse(text);
            case INT32 -> Ints.tryParse(text);
            case BOOL ->
                switch (text) {
                    case "false", "0" -> 0;
                    case "true", "1" -> 1;
                    default -> null;
                };
        };
        if (value == null) {
            throw invalidArgument("'%s' is '%.100s', expected a value of type %s", key, text, type);
        }
        return type.isInteger() ? value.longValue() : Operation.toBits(value.floatValue());
    }
}
