package io.trimfan.ingest.file;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Types;

/**
 * A top-level column of a Parquet file.
 *
 * @param number its position among the top-level columns, from 1
 * @param leafIndex the index of its first column chunk in a row group
 * @param elements its subtree of the schema, in depth-first order
 */
@SuppressWarnings("NullAway") // Thrift marks even required fields nullable. A file that lacks one is reported corrupt.
record ParquetField(int number, int leafIndex, List<SchemaElement> elements) {
    private static final int MAX_LIST_DEPTH = 3;

    /** Splits a file's flattened schema, whose first element is the root. */
    static List<ParquetField> listFields(List<SchemaElement> schema) {
        List<ParquetField> fields = new ArrayList<>();
        int leafIndex = 0;
        int endIndex = 1;
        while (endIndex < schema.size()) {
            int startIndex = endIndex;
            for (long remainingCount = 1; remainingCount > 0; remainingCount--) {
                remainingCount += schema.get(endIndex++).getNum_children();
            }
            List<SchemaElement> elements = schema.subList(startIndex, endIndex);
            fields.add(new ParquetField(fields.size() + 1, leafIndex, elements));
            leafIndex += (int) elements.stream()
                    .filter(element -> element.getNum_children() == 0)
                    .count();
        }
        return fields;
    }

    String getName() {
        return elements.getFirst().getName();
    }

    SchemaElement getLeaf() {
        return elements.getLast();
    }

    /** Whether this is a primitive or a list of primitives, in the current or a legacy list representation. */
    boolean isScalarOrList() {
        SchemaElement top = elements.getFirst();
        boolean isList = top.getConverted_type() == ConvertedType.LIST
                || (top.isSetLogicalType() && top.getLogicalType().isSetLIST());
        return elements.size() == 1
                || (isList
                        && top.getNum_children() == 1
                        && elements.size() <= MAX_LIST_DEPTH
                        && countElements(FieldRepetitionType.REPEATED) == 1);
    }

    String describeType() {
        SchemaElement leaf = getLeaf();
        if (!isScalarOrList()) {
            return "struct, map or nested list";
        }
        return String.valueOf(
                leaf.isSetLogicalType()
                        ? leaf.getLogicalType().getSetField()
                        : requireNonNullElse(leaf.getConverted_type(), leaf.getType()));
    }

    /** Returns the definition level below which the whole value is null. A list at this level is empty. */
    int getNonNullLevel() {
        return elements.getFirst().getRepetition_type() == FieldRepetitionType.OPTIONAL ? 1 : 0;
    }

    ColumnDescriptor toDescriptor() {
        Type type = getLeaf().getType();
        PrimitiveTypeName typeName =
                type == Type.BYTE_ARRAY ? PrimitiveTypeName.BINARY : PrimitiveTypeName.valueOf(type.name());
        int repetitionLevel = countElements(FieldRepetitionType.REPEATED);
        return new ColumnDescriptor(
                new String[] {getName()},
                Types.optional(typeName).length(getLeaf().getType_length()).named(getName()),
                repetitionLevel,
                repetitionLevel + countElements(FieldRepetitionType.OPTIONAL));
    }

    private int countElements(FieldRepetitionType repetition) {
        return (int) elements.stream()
                .filter(element -> element.getRepetition_type() == repetition)
                .count();
    }
}
