package io.trimfan.microbench.transport;

import static java.util.Comparator.comparingInt;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.trimfan.bench.generator.Dataset;
import io.trimfan.bench.generator.ModelGenerator;
import io.trimfan.bench.workload.Workload;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Which bytes of a request's transposed columns each payload holds.
 *
 * @param columnBytes the total size of the columns
 */
record RequestShape(int rowCount, int columnBytes, List<PayloadShape> payloads) {
    record Column(int offset, int length) {}

    /** The payload of one signature, and the indexes of the partitions that receive it. */
    record PayloadShape(int size, List<Column> columns, List<Integer> partitions) {
        static PayloadShape of(List<Column> columns, List<Integer> partitions) {
            return new PayloadShape(columns.stream().mapToInt(Column::length).sum(), columns, partitions);
        }

        void copyColumns(MemorySegment source, MemorySegment target) {
            long targetOffset = 0;
            for (Column column : columns) {
                MemorySegment.copy(source, column.offset(), target, targetOffset, column.length());
                targetOffset += column.length();
            }
        }
    }

    /** Returns the shape of the workload's largest request, with every column at its mean size. */
    static RequestShape of(Workload workload) {
        int rowCount = workload.traffic().candidatesPerRequest().max();
        ModelGenerator models = new ModelGenerator(new Dataset(workload));
        Map<Integer, List<Integer>> partitionsByModel =
                IntStream.range(0, workload.partitionCount()).boxed().collect(groupingBy(workload::getModelIndex));
        var featuresByModel = Maps.toMap(
                partitionsByModel.keySet(),
                model -> models.getModel(model, ModelGenerator.INITIAL_VERSION).getFeatures());
        Map<String, Integer> lengthByName = new TreeMap<>();
        for (var feature : Iterables.concat(featuresByModel.values())) {
            int valueCount = feature.getDefinition().scope().isPerCandidate() ? rowCount : 1;
            lengthByName.put(
                    feature.getDefinition().name(), (int) Math.ceil(feature.getMeanRequiredBytes() * valueCount));
        }
        Map<String, Column> columnByName = new HashMap<>();
        int offset = 0;
        for (Map.Entry<String, Integer> entry : lengthByName.entrySet()) {
            columnByName.put(entry.getKey(), new Column(offset, entry.getValue()));
            offset += entry.getValue();
        }
        List<PayloadShape> payloads = new ArrayList<>();
        featuresByModel.forEach((model, features) -> payloads.add(PayloadShape.of(
                features.stream()
                        .map(feature -> requireNonNull(
                                columnByName.get(feature.getDefinition().name())))
                        .sorted(comparingInt(Column::offset))
                        .toList(),
                requireNonNull(partitionsByModel.get(model)))));
        return new RequestShape(rowCount, offset, payloads);
    }

    /** Returns a shape with tiny payloads, which get every process through the JIT's thresholds quickly. */
    RequestShape toWarmUpShape() {
        return new RequestShape(
                rowCount,
                columnBytes,
                Lists.transform(
                        payloads, payload -> PayloadShape.of(payload.columns().subList(0, 1), payload.partitions())));
    }

    /** Returns one worker's off-heap columns, with random content. */
    MemorySegment allocateColumns() {
        byte[] content = new byte[columnBytes];
        ThreadLocalRandom.current().nextBytes(content);
        return MemorySegment.ofBuffer(ByteBuffer.allocateDirect(columnBytes).put(0, content));
    }
}
