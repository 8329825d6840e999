package io.trimfan.root.api.call;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import io.trimfan.core.deployment.Topology;
import io.trimfan.root.scoring.OutputKey;
import io.trimfan.root.scoring.PartitionResult;
import io.trimfan.root.scoring.ScoreResult;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Applies a request's {@code outputs}. Leaves return every output, which the ranking, the feature log and canaries read. */
final class OutputSelector {
    private OutputSelector() {}

    /** Returns {@code result} without the other outputs of the models in {@code keyTexts}. */
    static ScoreResult selectOutputs(ScoreResult result, List<String> keyTexts, Topology topology) {
        if (keyTexts.isEmpty()) {
            return result;
        }
        SetMultimap<String, OutputKey> keysByModel = LinkedHashMultimap.create();
        for (String text : keyTexts) {
            OutputKey key = OutputKey.parse(text, topology);
            if (!topology.modelByPartition().containsValue(key.model())) {
                throw invalidArgument(
                        "'outputs' has the key '%.300s', expected MODEL.OUTPUT; the deployed models are %s",
                        text, new TreeSet<>(topology.modelByPartition().values()));
            }
            keysByModel.put(key.model(), key);
        }
        List<PartitionResult> selected = result.results().stream()
                .map(partition -> selectOutputs(partition, keysByModel.get(partition.model())))
                .toList();
        return new ScoreResult(
                result.requestId(), selected, result.missingPartitions(), result.snapshot(), result.timeline());
    }

    private static PartitionResult selectOutputs(PartitionResult partition, Set<OutputKey> keys) {
        for (OutputKey key : keys) {
            if (partition.findScores(key.output()) == null) {
                throw key.createMismatchError("outputs", partition);
            }
        }
        return keys.isEmpty() || partition.outputs().isEmpty()
                ? partition
                : partition.withOutputs(Maps.filterKeys(
                        partition.outputs(), name -> keys.contains(new OutputKey(partition.model(), name))));
    }
}
