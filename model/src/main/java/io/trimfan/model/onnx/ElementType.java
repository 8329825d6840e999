package io.trimfan.model.onnx;

import static io.trimfan.core.TrimfanException.invalidArgument;

import ai.onnx.proto.OnnxMl.TensorProto.DataType;
import java.util.Locale;

/** The supported types of a tensor's elements. */
enum ElementType {
    FLOAT32,
    INT32,
    INT64,
    BOOL;

    static ElementType of(long dataType) {
        DataType type = DataType.forNumber((int) dataType);
        return switch (type) {
            case FLOAT -> FLOAT32;
            case INT32 -> INT32;
            case INT64 -> INT64;
            case BOOL -> BOOL;
            case null, default ->
                throw invalidArgument(
                        "element type %s is not supported, expected FLOAT, INT32, INT64 or BOOL",
                        type == null ? dataType : type);
        };
    }

    /** A program holds the other types as floats. */
    boolean isInteger() {
        return this == INT32 || this == INT64;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
