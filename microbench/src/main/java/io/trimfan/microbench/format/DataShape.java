package io.trimfan.microbench.format;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.trimfan.bench.generator.Dataset;
import io.trimfan.bench.workload.FeatureFamily;
import io.trimfan.bench.workload.Workload;
import io.trimfan.core.Json;
import io.trimfan.core.feature.Scope;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Variations of the main benchmark's candidate features. */
public enum DataShape {
    MAIN,
    /** Only the 390 non-nullable features. */
    DENSE,
    /** Only the 1,000 features that are 95% null. */
    SPARSE,
    /** Only those 1,000 features, but 10% null. */
    MOSTLY_PRESENT;

    Dataset createDataset() {
        Workload main = Workload.read(Path.of("workloads", "wanderpost.json"));
        ObjectNode json = Json.MAPPER.valueToTree(main);
        json.putPOJO(
                "features",
                main.features().stream().flatMap(this::convertFamily).toList());
        return new Dataset(Workload.parse(Json.toBytes(json)));
    }

    private Stream<FeatureFamily> convertFamily(FeatureFamily family) {
        if (this == MAIN || family.scope() != Scope.CANDIDATE) {
            return Stream.of(family);
        }
        if ((family.nullFraction() == null) != (this == DENSE)) {
            return Stream.of();
        }
        return Stream.of(
                this == MOSTLY_PRESENT
                        ? new FeatureFamily(family.scope(), family.type(), family.count(), 0, null, 0.1)
                        : family);
    }
}
