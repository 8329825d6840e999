package io.trimfan.core.change;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.trimfan.core.row.GroupLayout;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a change did, as a whole and to each group.
 *
 * @param skippedParts why a group's part of an update did not apply, by the ID of its layout. Empty if all parts had the same outcome.
 */
public record ChangeResult(ChangeOutcome outcome, Map<Long, ChangeOutcome> skippedParts) {
    /*
     * A result is the uint8 ordinal of its outcome. With PARTS_FLAG, which only rule version 4 and later produce, a big-endian int32
     * count of parts follows, each an int64 layout ID and a uint8 ordinal.
     */
    private static final int PARTS_FLAG = 0x80;
    private static final List<ChangeOutcome> OUTCOMES = List.of(ChangeOutcome.values());

    public static ChangeResult of(ChangeOutcome outcome) {
        return new ChangeResult(outcome, Map.of());
    }

    /** Combines the outcomes of an update's parts, of which there is at least one. */
    static ChangeResult ofParts(Map<Long, ChangeOutcome> outcomesByLayoutId) {
        List<ChangeOutcome> outcomes =
                outcomesByLayoutId.values().stream().distinct().toList();
        if (outcomes.size() == 1) {
            return of(outcomes.getFirst());
        }
        // Parts that are all skipped differ only if a group is missing.
        return new ChangeResult(
                outcomes.stream().allMatch(ChangeOutcome::isSkipped)
                        ? ChangeOutcome.NOTHING_TO_UPDATE
                        : ChangeOutcome.APPLIED_IN_PART,
                outcomesByLayoutId.entrySet().stream()
                        .filter(part -> part.getValue().isSkipped())
                        .collect(ImmutableMap.toImmutableMap(Map.Entry::getKey, Map.Entry::getValue)));
    }

    /** Returns why the change left one of its groups as it was, or null if it did not. */
    public @Nullable ChangeOutcome findSkipReason(GroupLayout layout) {
        return skippedParts.isEmpty() && outcome.isSkipped() ? outcome : skippedParts.get(layout.getId());
    }

    /** Returns a view of {@code results}. */
    public static List<ChangeOutcome> toOutcomes(List<ChangeResult> results) {
        return Lists.transform(results, ChangeResult::outcome);
    }

    public static byte[] encodeAll(List<ChangeResult> results) {
        ByteArrayDataOutput output = ByteStreams.newDataOutput(results.size());
        for (ChangeResult result : results) {
            output.writeByte(OUTCOMES.indexOf(result.outcome) | (result.skippedParts.isEmpty() ? 0 : PARTS_FLAG));
            if (!result.skippedParts.isEmpty()) {
                output.writeInt(result.skippedParts.size());
                result.skippedParts.forEach((layoutId, outcome) -> {
                    output.writeLong(layoutId);
                    output.writeByte(OUTCOMES.indexOf(outcome));
                });
            }
        }
        return output.toByteArray();
    }

    /** Consumes {@code input}. Throws {@link IllegalArgumentException} if it is malformed. */
    public static List<ChangeResult> decodeAll(ByteBuffer input) {
        List<ChangeResult> results = new ArrayList<>(input.remaining());
        try {
            while (input.hasRemaining()) {
                int header = Byte.toUnsignedInt(input.get());
                ImmutableMap.Builder<Long, ChangeOutcome> parts = ImmutableMap.builder();
                for (int count = (header & PARTS_FLAG) == 0 ? 0 : input.getInt(); count > 0; count--) {
                    parts.put(input.getLong(), OUTCOMES.get(input.get()));
                }
                results.add(new ChangeResult(OUTCOMES.get(header & ~PARTS_FLAG), parts.buildOrThrow()));
            }
        } catch (BufferUnderflowException | IndexOutOfBoundsException e) {
            throw new IllegalArgumentException("change results are malformed at offset " + input.position(), e);
        }
        return results;
    }
}
