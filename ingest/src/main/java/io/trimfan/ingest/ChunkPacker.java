package io.trimfan.ingest;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static io.trimfan.ingest.LoadSchema.ID_SLOT;

import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.value.ElementCodec;
import io.trimfan.core.value.EventTimes;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.core.value.ValueJson;
import io.trimfan.ingest.EventBuilder.Target;
import io.trimfan.ingest.EventOptions.Nulls;
import io.trimfan.ingest.EventOptions.Operation;
import io.trimfan.ingest.file.FeatureFileReader.Chunk;
import io.trimfan.ingest.file.RowError;
import io.trimfan.ingest.file.RowSink;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Packs the rows of one chunk into store events. */
final class ChunkPacker implements RowSink {
    /** An invalid row that follows {@code precedingEventCount} valid rows of its chunk. */
    record InvalidRow(int precedingEventCount, RowError error) {}

    record PackedChunk(List<InputEvent> events, List<InvalidRow> invalidRows) {}

    /** What a decoder substitutes for malformed input. */
    private static final char REPLACEMENT_CHARACTER = '\uFFFD';

    private static final int NANOS_PER_MILLISECOND = 1_000_000;

    private final LoadSchema schema;
    private final List<String> slotNames;
    private final EventOptions options;
    private final EventBuilder builder;
    private final int[] lastRowNumberBySlot;
    private final List<InputEvent> events = new ArrayList<>();
    private final List<InvalidRow> invalidRows = new ArrayList<>();
    private final List<String> skippedKeys = new ArrayList<>();
    private int rowNumber = 1;
    private long entityId;
    private long eventTimeMillis;
    private int nanoOfMillisecond;

    private ChunkPacker(LoadSchema schema) {
        this.schema = schema;
        slotNames = schema.getSlotNames();
        options = schema.getEventOptions();
        builder = EventBuilder.of(schema);
        eventTimeMillis = options.timeMillis();
        lastRowNumberBySlot = new int[slotNames.size()];
    }

    static PackedChunk packChunk(LoadSchema schema, Chunk chunk) {
        ChunkPacker packer = new ChunkPacker(schema);
        chunk.decodeRows(packer);
        return new PackedChunk(packer.events, packer.invalidRows);
    }

    @Override
    public boolean isNullable(int slot) {
        return schema.isFeature(slot) && schema.getFeature(slot).nullable();
    }

    @Override
    public boolean isNullByDefault(int slot) {
        return options.operation() == Operation.WRITE && isNullable(slot);
    }

    @Override
    public void setNull(int slot) {
        if (options.operation() == Operation.UPDATE && schema.isFeature(slot)) {
            if (options.nulls() == null) {
                throw invalidArgument(
                        "'%s' is null; pass --nulls=skip to keep the stored value, or --nulls=set to store null",
                        slotNames.get(slot));
            }
            if (options.nulls() == Nulls.SKIP) {
                return;
            }
        }
        Target target = claimFeature(slot, "null");
        target.writer().setNull(target.featureIndex());
    }

    @Override
    public void setLong(int slot, long value) {
        if (slot == ID_SLOT) {
            claimSlot(slot);
            entityId = value;
        } else if (schema.isEventTime(slot)) {
            claimSlot(slot);
            eventTimeMillis = EventTimes.checkMillis(value, slotNames.get(slot));
            nanoOfMillisecond = 0;
        } else {
            Target target = claimFeature(slot, "an integer");
            target.writer().setLong(target.featureIndex(), value);
        }
    }

    @Override
    public void setDouble(int slot, double value) {
        if (options.operation() == Operation.UPDATE && Double.isNaN(value)) {
            setNull(slot);
        } else {
            Target target = claimFeature(slot, "a floating-point number");
            target.writer().setDouble(target.featureIndex(), value);
        }
    }

    @Override
    public void checkPrecision(int slot, double value, ValueType sourceType) {
        if (schema.isFeature(slot)) {
            ElementCodec.checkPrecision(schema.getFeature(slot), value, sourceType);
        }
    }

    @Override
    public void setText(int slot, String text) {
        if (slot == ID_SLOT) {
            setLong(slot, ValueJson.parseEntityId(text, slotNames.get(ID_SLOT)));
        } else if (schema.isEventTime(slot)) {
            Instant time = EventTimes.parseInstant(text, slotNames.get(slot));
            setLong(slot, time.toEpochMilli());
            nanoOfMillisecond = time.get(ChronoField.NANO_OF_SECOND) % NANOS_PER_MILLISECOND;
        } else if (options.operation() == Operation.UPDATE && text.equalsIgnoreCase("NaN")) {
            setNull(slot);
        } else if (!schema.getFeature(slot).isString()) {
            Target target = claimFeature(slot, "text");
            target.writer().setText(target.featureIndex(), text);
        } else if (text.equals("NaN")) {
            setNull(slot); // Python writes a missing value of any pandas column as a bare NaN.
        } else {
            throw invalidArgument("feature '%s' has value %.100s, expected a string", slotNames.get(slot), text);
        }
    }

    @Override
    public void setString(int slot, String text) {
        if (!schema.isFeature(slot) || !schema.getFeature(slot).isString()) {
            setText(slot, text);
        } else if (text.indexOf(REPLACEMENT_CHARACTER) >= 0) {
            throw invalidArgument(
                    "feature '%s' has value '%.100s' with U+FFFD or undecodable bytes; save the file as UTF-8",
                    slotNames.get(slot), text);
        } else {
            Target target = claimFeature(slot, "a string");
            target.writer().setText(target.featureIndex(), text);
        }
    }

    @Override
    public void setLongs(int slot, long[] values) {
        Target target = claimFeature(slot, "an array");
        target.writer().setLongs(target.featureIndex(), values, 0, values.length);
    }

    @Override
    public void setDoubles(int slot, double[] values) {
        Target target = claimFeature(slot, "an array");
        target.writer().setDoubles(target.featureIndex(), values, 0, values.length);
    }

    @Override
    public void setTexts(int slot, String[] texts) {
        Target target = claimFeature(slot, "an array");
        Feature feature = schema.getFeature(slot);
        if (feature.isScalar() || feature.isString()) {
            throw invalidArgument("feature '%s' has an array value, expected a scalar", feature.name());
        }
        target.writer().setValue(target.featureIndex(), FeatureValue.parse(feature, texts));
    }

    /** Marks a feature as set in the current row, and returns where its value goes. */
    private Target claimFeature(int slot, String valueDescription) {
        if (!schema.isFeature(slot)) {
            throw invalidArgument("%s is %s, expected a signed 64-bit integer", slotNames.get(slot), valueDescription);
        }
        claimSlot(slot);
        return builder.claimTarget(slot);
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
        for (GroupLayout layout : schema.getLayouts()) {
            int endSlot = startSlot + layout.getFeatures().size();
            if (Arrays.stream(lastRowNumberBySlot, startSlot, endSlot).noneMatch(number -> number == rowNumber)) {
                for (String key : skippedKeys) {
                    Feature feature = schema.findFeature(key);
                    if (feature != null) {
                        throw invalidArgument(
                                "the row has '%s' of group '%s', but no feature of group '%s', which it would set to null;"
                                        + " correct --group, or give one of that group's features an explicit null",
                                key, feature.group(), layout.getGroup().name());
                    }
                }
            }
            startSlot = endSlot;
        }
    }

    @Override
    public void finishRow() {
        checkClaimed(ID_SLOT);
        if (options.timeColumn() != null) {
            checkClaimed(slotNames.size() - 1);
        }
        if (!skippedKeys.isEmpty() && options.operation() == Operation.WRITE) {
            checkGroupsNamed();
        }
        skippedKeys.clear();
        events.add(new InputEvent(builder.finishEvent(entityId, eventTimeMillis), nanoOfMillisecond));
        rowNumber++;
    }

    private void checkClaimed(int slot) {
        if (lastRowNumberBySlot[slot] != rowNumber) {
            throw invalidArgument("the row has no '%s'", slotNames.get(slot));
        }
    }

    @Override
    public void rejectRow(RowError error) {
        builder.discardRow();
        skippedKeys.clear();
        invalidRows.add(new InvalidRow(events.size(), error));
        rowNumber++;
    }
}
