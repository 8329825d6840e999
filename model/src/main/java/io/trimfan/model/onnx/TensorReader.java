package io.trimfan.model.onnx;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import ai.onnx.proto.OnnxMl.TensorProto;
import com.google.common.primitives.Longs;
import io.trimfan.model.network.Operands;
import io.trimfan.model.network.ProgramBuilder;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/** Decodes the constants of a file. */
final class TensorReader {
    private TensorReader() {}

    static Tensor readTensor(TensorProto tensor, ProgramBuilder builder) {
        if (tensor.getDataLocation() == TensorProto.DataLocation.EXTERNAL) {
            throw invalidArgument("its values are in another file; export the model with external_data=False");
        }
        ElementType type = ElementType.of(tensor.getDataType());
        int[] shape = Shapes.toShape(Longs.toArray(tensor.getDimsList()));
        IntToLongFunction bits =
                tensor.hasRawData() ? readRawData(tensor, type, shape) : readFields(tensor, type, shape);
        return Tensor.generateTensor(type, shape, index -> switch (type) {
            case FLOAT32 -> Operands.ofFloat(Float.intBitsToFloat((int) bits.applyAsLong(index)));
            case INT32, INT64 -> builder.addInteger(bits.applyAsLong(index));
            case BOOL -> bits.applyAsLong(index) == 0 ? Operands.ZERO : Operands.ONE;
        });
    }

    private static IntToLongFunction readRawData(TensorProto tensor, ElementType type, int[] shape) {
        ByteBuffer bytes = tensor.getRawData().asReadOnlyByteBuffer().slice().order(LITTLE_ENDIAN);
        int byteWidth = switch (type) {
            case FLOAT32, INT32 -> Integer.BYTES;
            case INT64 -> Long.BYTES;
            case BOOL -> Byte.BYTES;
        };
        checkCount(bytes.remaining(), (long) Shapes.countElements(shape) * byteWidth, "bytes", shape);
        return index -> switch (byteWidth) {
            case Integer.BYTES -> bytes.getInt(index * byteWidth);
            case Long.BYTES -> bytes.getLong(index * byteWidth);
            default -> bytes.get(index);
        };
    }

    private static IntToLongFunction readFields(TensorProto tensor, ElementType type, int[] shape) {
        int count = switch (type) {
            case FLOAT32 -> tensor.getFloatDataCount();
            case INT32, BOOL -> tensor.getInt32DataCount();
            case INT64 -> tensor.getInt64DataCount();
        };
        checkCount(count, Shapes.countElements(shape), "elements", shape);
        return index -> switch (type) {
            case FLOAT32 -> Float.floatToRawIntBits(tensor.getFloatData(index));
            case INT32, BOOL -> tensor.getInt32Data(index);
            case INT64 -> tensor.getInt64Data(index);
        };
    }

    private static void checkCount(long count, long expectedCount, String unit, int[] shape) {
        if (count != expectedCount) {
            throw invalidArgument(
                    "a tensor of shape %s has %d %s, expected %d", Arrays.toString(shape), count, unit, expectedCount);
        }
    }
}
