package io.trimfan.ingest.file;

import io.trimfan.core.feature.ValueType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * How the elements of a Parquet column become feature values.
 *
 * @param valueType the narrowest feature type for the column, or null for text
 */
@SuppressWarnings("NullAway") // Thrift marks even required fields nullable. A file that lacks one is reported corrupt.
record ParquetType(@Nullable ValueType valueType, Supplier<ParquetElements> elementsFactory) {
    private static final long JULIAN_DAY_OF_UNIX_EPOCH = 2_440_588;

    /** Returns null for a type that is neither a number nor a string. That includes dates and times, whose unit a model must know. */
    static @Nullable ParquetType findType(SchemaElement leaf) {
        // Writers set the older "converted" annotation too wherever it can express the logical type.
        if (leaf.isSetConverted_type()) {
            return findConvertedType(leaf);
        }
        if (!leaf.isSetLogicalType()) {
            return findPhysicalType(leaf);
        }
        if (leaf.getLogicalType().isSetFLOAT16()) {
            return ofReals(
                    ValueType.FLOAT16,
                    reader -> Float.float16ToFloat(reader.getBinary().get2BytesLittleEndian()));
        }
        boolean isAlwaysNull = leaf.getLogicalType().isSetUNKNOWN();
        return isAlwaysNull ? ofStrings() : null;
    }

    /** Returns the type that reads a timestamp as an event time with its full precision, or null if it has no time zone. */
    static @Nullable ParquetType findInstantType(SchemaElement leaf) {
        if (leaf.getType() == Type.INT96) {
            // Spark's default: nanoseconds of the day, and then the Julian day.
            return ofInstants(reader -> {
                ByteBuffer bytes =
                        ByteBuffer.wrap(reader.getBinary().getBytes()).order(ByteOrder.LITTLE_ENDIAN);
                return Instant.EPOCH
                        .plusNanos(bytes.getLong())
                        .plus(bytes.getInt() - JULIAN_DAY_OF_UNIX_EPOCH, ChronoUnit.DAYS);
            });
        }
        if (!leaf.isSetLogicalType()
                || !leaf.getLogicalType().isSetTIMESTAMP()
                || !leaf.getLogicalType().getTIMESTAMP().isIsAdjustedToUTC()) {
            return null;
        }
        return switch (leaf.getLogicalType().getTIMESTAMP().getUnit().getSetField()) {
            case MILLIS -> ofIntegers(ValueType.INT64, ColumnReader::getLong);
            case MICROS -> ofInstants(reader -> Instant.EPOCH.plus(reader.getLong(), ChronoUnit.MICROS));
            case NANOS -> ofInstants(reader -> Instant.EPOCH.plusNanos(reader.getLong()));
        };
    }

    private static ParquetType ofInstants(Function<ColumnReader, Instant> decoder) {
        return ofTexts(ValueType.INT64, decoder.andThen(Instant::toString));
    }

    private static @Nullable ParquetType findConvertedType(SchemaElement leaf) {
        return switch (leaf.getConverted_type()) {
            case INT_8 -> ofIntegers(ValueType.INT8, ColumnReader::getInteger);
            case INT_16, INT_32, INT_64, UINT_8, UINT_16, UTF8, ENUM -> findPhysicalType(leaf);
            case UINT_32 -> ofIntegers(ValueType.INT64, reader -> Integer.toUnsignedLong(reader.getInteger()));
            case UINT_64 -> ofTexts(ValueType.INT64, reader -> Long.toUnsignedString(reader.getLong()));
            case DECIMAL ->
                ofTexts(
                        leaf.getScale() == 0 ? ValueType.INT64 : ValueType.FLOAT64,
                        reader -> formatDecimal(readDecimal(leaf, reader)));
            default -> null;
        };
    }

    private static @Nullable ParquetType findPhysicalType(SchemaElement leaf) {
        return switch (leaf.getType()) {
            case BOOLEAN -> ofIntegers(ValueType.BOOL, reader -> reader.getBoolean() ? 1 : 0);
            case INT32 -> ofIntegers(ValueType.INT32, ColumnReader::getInteger);
            case INT64 -> ofIntegers(ValueType.INT64, ColumnReader::getLong);
            case FLOAT -> ofReals(ValueType.FLOAT32, ColumnReader::getFloat);
            case DOUBLE -> ofReals(ValueType.FLOAT64, ColumnReader::getDouble);
            case BYTE_ARRAY -> ofStrings();
            case INT96, FIXED_LEN_BYTE_ARRAY -> null;
        };
    }

    private static ParquetType ofIntegers(ValueType valueType, ToLongFunction<ColumnReader> decoder) {
        return new ParquetType(valueType, () -> new ParquetElements.Integers(decoder));
    }

    private static ParquetType ofReals(ValueType valueType, ToDoubleFunction<ColumnReader> decoder) {
        return new ParquetType(valueType, () -> new ParquetElements.Reals(valueType, decoder));
    }

    private static ParquetType ofTexts(ValueType valueType, Function<ColumnReader, String> decoder) {
        return new ParquetType(valueType, () -> new ParquetElements.Texts(decoder, /* areStrings= */ false));
    }

    private static ParquetType ofStrings() {
        return new ParquetType(
                null,
                () -> new ParquetElements.Texts(
                        reader -> reader.getBinary().toStringUsingUTF8(), /* areStrings= */ true));
    }

    /** A whole number is written as an integer, since it is exact, unlike floating-point text of the same size. */
    private static String formatDecimal(BigDecimal value) {
        boolean isWhole = value.scale() > 0 && value.stripTrailingZeros().scale() <= 0;
        return isWhole ? value.stripTrailingZeros().toPlainString() : value.toString();
    }

    private static BigDecimal readDecimal(SchemaElement leaf, ColumnReader reader) {
        return switch (leaf.getType()) {
            case INT32 -> BigDecimal.valueOf(reader.getInteger(), leaf.getScale());
            case INT64 -> BigDecimal.valueOf(reader.getLong(), leaf.getScale());
            default -> new BigDecimal(new BigInteger(reader.getBinary().getBytes()), leaf.getScale());
        };
    }
}
