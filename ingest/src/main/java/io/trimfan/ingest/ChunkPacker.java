package io.trimfan.ingest;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static io.trimfan.ingest.LoadSchema.ID_SLOT;

import io.trimfan.core.catalog.Feature;
import io.trimfan.core.catalog.ValueType;
import io.trimfan.core.row.GroupWriter;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.value.ElementCodec;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.core.value.ValueJson;
import io.trimfan.ingest.file.FeatureFileReader.Chunk;
import io.trimfan.ingest.file.RowError;
import io.trimfan.ingest.file.RowSink;
import io.trimfan.store.EntityWrite;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Packs the rows of one chunk into store writes. */
final class ChunkPacker implements RowSink {
    /** An invalid row that follows {@code precedingWriteCount} valid rows of its chunk. */
    record InvalidRow(int precedingWriteCount, RowError error) {}

    record PackedChunk(List<EntityWrite> writes, List<InvalidRow> invalidRows) {}

    /** What a decoder substitutes for malformed input. */
    private static final char REPLACEMENT_CHARACTER = '\uFFFD';

    private final LoadSchema schema;
    private final List<String> slotNames;
    private final List<GroupWriter> writers;
    private final GroupWriter[] writerBySlot;
    private final int[] featureIndexBySlot;
    private final int[] lastRowNumberBySlot;
    private final List<EntityWrite> writes = new ArrayList<>();
    private final List<InvalidRow> invalidRows = new ArrayList<>();
    private final List<String> skippedKeys = new ArrayList<>();
    private int rowNumber = 1;
    private long entityId;

    private ChunkPacker(LoadSchema schema) {
        this.schema = schema;
        slotNames = schema.getSlotNames();
        writers = schema.getLayouts().stream()
                .map(layout -> new GroupWriter(layout, schema.getRetiredNames()))
                .toList();
        writerBySlot = new GroupWriter[slotNames.size()];
        featureIndexBySlot = new int[slotNames.size()];
        lastRowNumberBySlot = new int[slotNames.size()];
        int slot = ID_SLOT + 1;
        for (GroupWriter writer : writers) {
            for (int index = 0; index < writer.getLayout().getFeatures().size(); index++, slot++) {
                writerBySlot[slot] = writer;
                featureIndexBySlot[slot] = index;
            }
        }
    }

    static PackedChunk packChunk(LoadSchema schema, Chunk chunk) {
        ChunkPacker packer = new ChunkPacker(schema);
        chunk.decodeRows(packer);
        return new PackedChunk(packer.writes, packer.invalidRows);
    }

    @Override
    public boolean isNullable(int slot) {
        return slot != ID_SLOT && getFeature(slot).nullable();
    }

    private Feature getFeature(int slot) {
        return writerBySlot[slot].getLayout().getFeatures().get(featureIndexBySlot[slot]);
    }

    @Override
    public void setNull(int slot) {
        claimFeature(slot, "null").setNull(featureIndexBySlot[slot]);
    }

    @Override
    public void setLong(int slot, long value) {
        if (slot == ID_SLOT) {
            claimSlot(slot);
            entityId = value;
        } else {
            claimFeature(slot, "an integer").setLong(featureIndexBySlot[slot], value);
        }
    }

    @Override
    public void setDouble(int slot, double value) {
        claimFeature(slot, "a floating-point number").setDouble(featureIndexBySlot[slot], value);
    }

    @Override
    public void checkPrecision(int slot, double value, ValueType sourceType) {
        if (slot != ID_SLOT) {
            ElementCodec.checkPrecision(getFeature(slot), value, sourceType);
        }
    }

    @Override
    public void setText(int slot, String text) {
        if (slot == ID_SLOT) {
            setLong(slot, ValueJson.parseEntityId(text, slotNames.get(ID_SLOT)));
        } else if (!getFeature(slot).isString()) {
            claimFeature(slot, "text").setText(featureIndexBySlot[slot], text);
        } else if (text.equals("NaN")) {
            setNull(slot); // Python writes a missing value of any pandas column as a bare NaN.
        } else {
            throw invalidArgument("feature '%s' has value %.100s, expected a string", slotNames.get(slot), text);
        }
    }

    @Override
    public void setString(int slot, String text) {
        if (slot == ID_SLOT || !getFeature(slot).isString()) {
            setText(slot, text);
        } else if (text.indexOf(REPLACEMENT_CHARACTER) >= 0) {
            throw invalidArgument(
                    "feature '%s' has value '%.100s' with U+FFFD or undecodable bytes; save the file as UTF-8",
                    slotNames.get(slot), text);
        } else {
            claimFeature(slot, "a string").setText(featureIndexBySlot[slot], text);
        }
    }

    @Override
    public void setLongs(int slot, long[] values) {
        claimFeature(slot, "an array").setLongs(featureIndexBySlot[slot], values, 0, values.length);
    }

    @Override
    public void setDoubles(int slot, double[] values) {
        claimFeature(slot, "an array").setDoubles(featureIndexBySlot[slot], values, 0, values.length);
    }

    @Override
    public void setTexts(int slot, String[] texts) {
        GroupWriter writer = claimFeature(slot, "an array");
        Feature feature = getFeature(slot);
        if (feature.isScalar() || feature.isString()) {
            throw invalidArgument("feature '%s' has an array value, expected a scalar", feature.name());
        }
        writer.setValue(featureIndexBySlot[slot], FeatureValue.parse(feature, texts));
    }

    /** Marks a feature as set in the current row, and returns its writer. */
    private GroupWriter claimFeature(int slot, String valueDescription) {
        if (slot == ID_SLOT) {
            throw invalidArgument(
                    "%s is %s, expected a signed 64-bit integer", slotNames.get(ID_SLOT), valueDescription);
        }
        claimSlot(slot);
        return writerBySlot[slot];
    }

    private void claimSlot(int slot) {
        if (lastRowNumberBySlot[slot] == rowNumber) {
            throw invalidArgument("the row has two values for '%s'", slotNames.get(slot));
        }
        lastRowNumberBySlot[slot] = rowNumber;
    }

    @Override
    public void skipKey(String name) {
        skippedKeys.add(name);
    }

    /** Refuses a row that is evidently meant for another group, because it would set a whole group to null. */
    private void checkGroupsNamed() {
        int startSlot = ID_SLOT + 1;
        for (GroupWriter writer : writers) {
            int endSlot = startSlot + writer.getLayout().getFeatures().size();
            if (Arrays.stream(lastRowNumberBySlot, startSlot, endSlot).noneMatch(number -> number == rowNumber)) {
                for (String key : skippedKeys) {
                    Feature feature = schema.findFeature(key);
                    if (feature != null) {
                        throw invalidArgument(
                                "the row has '%s' of group '%s', but no feature of group '%s', which it would set to null;"
                                        + " correct --group, or give one of that group's features an explicit null",
                                key,
                                feature.group(),
                                writer.getLayout().getGroup().name());
                    }
                }
            }
            startSlot = endSlot;
        }
    }

    @Override
    public void finishRow() {
        if (lastRowNumberBySlot[ID_SLOT] != rowNumber) {
            throw invalidArgument("the row has no '%s'", slotNames.get(ID_SLOT));
        }
        if (!skippedKeys.isEmpty()) {
            checkGroupsNamed();
            skippedKeys.clear();
        }
        List<PackedGroup> groups = new ArrayList<>(writers.size());
        for (GroupWriter writer : writers) {
            groups.add(writer.finish());
        }
        writes.add(new EntityWrite(entityId, groups));
        rowNumber++;
    }

    @Override
    public void rejectRow(RowError error) {
        writers.forEach(GroupWriter::reset);
        skippedKeys.clear();
        invalidRows.add(new InvalidRow(writes.size(), error));
        rowNumber++;
    }
}
