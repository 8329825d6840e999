package io.trimfan.ingest.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.schema.ColumnSchema;
import io.trimfan.core.catalog.ValueType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How the elements of a Parquet column become feature values.
 *
 * @param valueType the narrowest feature type for the column, or null for text
 * @param decoder returns the elements of a reader's current batch, which remain valid after it advances
 */
record ParquetType(@Nullable ValueType valueType, Function<ColumnReader, ParquetElements> decoder) {
    /** Returns null for a type that is not a number. That includes dates and times, whose unit a model must know. */
    static @Nullable ParquetType findType(ColumnSchema column) {
        return switch (column.logicalType()) {
            case null -> findPhysicalType(column.type());
            case LogicalType.NullType _ -> new ParquetType(null, ParquetType::decodeIntegers);
            case LogicalType.StringType _ -> new ParquetType(null, ParquetType::decodeStrings);
            case LogicalType.Float16Type _ -> new ParquetType(ValueType.FLOAT16, ParquetType::decodeFloat16s);
            case LogicalType.IntType type
            when type.isSigned() -> new ParquetType(selectIntegerType(type.bitWidth()), ParquetType::decodeIntegers);
            case LogicalType.IntType type ->
                new ParquetType(selectIntegerType(type.bitWidth() + 1), ParquetType::decodeUnsignedIntegers);
            case LogicalType.DecimalType type ->
                new ParquetType(
                        type.scale() == 0 ? ValueType.INT64 : ValueType.FLOAT64,
                        reader -> decodeDecimals(reader, type.scale()));
            default -> null;
        };
    }

    private static @Nullable ParquetType findPhysicalType(PhysicalType type) {
        return switch (type) {
            case BOOLEAN -> new ParquetType(ValueType.BOOL, ParquetType::decodeBooleans);
            case INT32 -> new ParquetType(ValueType.INT32, ParquetType::decodeIntegers);
            case INT64 -> new ParquetType(ValueType.INT64, ParquetType::decodeIntegers);
            case FLOAT -> new ParquetType(ValueType.FLOAT32, ParquetType::decodeFloats);
            case DOUBLE -> new ParquetType(ValueType.FLOAT64, ParquetType::decodeDoubles);
            case BYTE_ARRAY -> new ParquetType(null, ParquetType::decodeStrings);
            case INT96, FIXED_LEN_BYTE_ARRAY -> null;
        };
    }

    private static ValueType selectIntegerType(int bitWidth) {
        if (bitWidth <= Byte.SIZE) {
            return ValueType.INT8;
        }
        return bitWidth <= Integer.SIZE ? ValueType.INT32 : ValueType.INT64;
    }

    private static ParquetElements.Integers decodeBooleans(ColumnReader reader) {
        boolean[] values = reader.getBooleans();
        return index -> values[index] ? 1 : 0;
    }

    private static ParquetElements.Integers decodeIntegers(ColumnReader reader) {
        if (reader.getColumnSchema().type() == PhysicalType.INT32) {
            int[] values = reader.getInts();
            return index -> values[index];
        }
        long[] values = reader.getLongs();
        return index -> values[index];
    }

    private static ParquetElements decodeUnsignedIntegers(ColumnReader reader) {
        ParquetElements.Integers bits = decodeIntegers(reader);
        if (reader.getColumnSchema().type() == PhysicalType.INT32) {
            return (ParquetElements.Integers) index -> Integer.toUnsignedLong((int) bits.getLong(index));
        }
        return (ParquetElements.Texts) index -> Long.toUnsignedString(bits.getLong(index));
    }

    private static ParquetElements.Reals decodeFloat16s(ColumnReader reader) {
        ByteBuffer bytes = ByteBuffer.wrap(reader.getBinaryValues()).order(ByteOrder.LITTLE_ENDIAN);
        int[] offsets = reader.getBinaryOffsets();
        return index -> Float.float16ToFloat(bytes.getShort(offsets[index]));
    }

    private static ParquetElements.Reals decodeFloats(ColumnReader reader) {
        float[] values = reader.getFloats();
        return index -> values[index];
    }

    private static ParquetElements.Reals decodeDoubles(ColumnReader reader) {
        double[] values = reader.getDoubles();
        return index -> values[index];
    }

    private static ParquetElements.Texts decodeStrings(ColumnReader reader) {
        byte[] bytes = reader.getBinaryValues();
        int[] offsets = reader.getBinaryOffsets();
        return index -> new String(bytes, offsets[index], offsets[index + 1] - offsets[index], UTF_8);
    }

    private static ParquetElements.Texts decodeDecimals(ColumnReader reader, int scale) {
        PhysicalType type = reader.getColumnSchema().type();
        if (type == PhysicalType.INT32 || type == PhysicalType.INT64) {
            ParquetElements.Integers unscaled = decodeIntegers(reader);
            return index -> BigDecimal.valueOf(unscaled.getLong(index), scale).toString();
        }
        byte[][] unscaled = reader.getBinaries();
        return index -> new BigDecimal(new BigInteger(unscaled[index]), scale).toString();
    }
}
