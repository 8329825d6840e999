package io.trimfan.leaf;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.TiledBatch;
import io.trimfan.leaf.table.StreamBudget;
import io.trimfan.resident.table.ResidentDecoder;
import io.trimfan.resident.table.RowTable;
import io.trimfan.resident.table.TableMemory;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The serving threads' access to a leaf's tables, with a decoder for each. Thread-safe. */
public final class RowAssembler {
    private final TableMemory memory;
    private final StreamBudget budget;
    private final Map<Thread, ResidentDecoder> decoders = new ConcurrentHashMap<>();
    private final Counter reusedRows;

    public RowAssembler(TableMemory memory, StreamBudget budget, MeterRegistry registry) {
        this.memory = memory;
        this.budget = budget;
        reusedRows = registry.counter("trimfan.leaf.reused.rows");
    }

    StreamBudget getBudget() {
        return budget;
    }

    /** Spares the first frame of a version on each thread the construction of its readers. All threads meet that frame at once. */
    void prepareDecoders(Signature signature, List<RowTable> tables) {
        decoders.values().forEach(decoder -> decoder.prepareBatch(signature, tables));
    }

    /** Passes a resident payload's batch to {@code scorer}. Returns null unless {@code tables} have exactly its rows. */
    ResidentDecoder.@Nullable Scored assembleBatch(
            Signature signature,
            List<RowTable> tables,
            MemorySegment payload,
            int rowCount,
            Function<TiledBatch, float[]> scorer) {
        if (tables.isEmpty()) {
            return null;
        }
        ResidentDecoder decoder = decoders.computeIfAbsent(Thread.currentThread(), _ -> new ResidentDecoder(memory));
        ResidentDecoder.Scored scored = decoder.decodePayload(signature, tables, payload, rowCount, scorer);
        if (scored != null) {
            reusedRows.increment(scored.residentRowCount());
        }
        return scored;
    }
}
