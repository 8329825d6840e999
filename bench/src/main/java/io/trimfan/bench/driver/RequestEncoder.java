package io.trimfan.bench.driver;

import io.trimfan.api.v1.FeatureColumn;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.bench.generator.Dataset;
import io.trimfan.bench.generator.GeneratedFeature;
import io.trimfan.bench.generator.GeneratedRequest;
import io.trimfan.core.catalog.Scope;
import java.util.Arrays;
import java.util.List;

/** Builds the gRPC message of a generated request, with its context and pair values. Immutable. */
final class RequestEncoder {
    private final Dataset dataset;
    private final List<GeneratedFeature> contextFeatures;
    private final List<GeneratedFeature> pairFeatures;

    RequestEncoder(Dataset dataset) {
        this.dataset = dataset;
        contextFeatures = dataset.getFeatures(Scope.CONTEXT);
        pairFeatures = dataset.getFeatures(Scope.PAIR);
    }

    ScoreRequest encodeRequest(GeneratedRequest request) {
        ScoreRequest.Builder message = ScoreRequest.newBuilder()
                .setUserId(request.userId())
                .setDeadlineMs(dataset.getWorkload().traffic().deadlineMillis());
        request.candidateIds().forEach(message::addCandidateIds);
        long[] contextSeeds = {dataset.getRowSeed(Scope.CONTEXT, request.number(), 0)};
        long[] pairSeeds = new long[request.candidateIds().length()];
        Arrays.setAll(pairSeeds, index -> dataset.getRowSeed(Scope.PAIR, request.number(), index));
        for (GeneratedFeature feature : contextFeatures) {
            message.putFeatures(feature.getDefinition().name(), encodeColumn(feature, contextSeeds));
        }
        for (GeneratedFeature feature : pairFeatures) {
            message.putFeatures(feature.getDefinition().name(), encodeColumn(feature, pairSeeds));
        }
        return message.build();
    }

    private static FeatureColumn encodeColumn(GeneratedFeature feature, long[] rowSeeds) {
        FeatureColumn.Builder column = FeatureColumn.newBuilder();
        for (int row = 0; row < rowSeeds.length; row++) {
            long rowSeed = rowSeeds[row];
            if (feature.isNull(rowSeed)) {
                column.addNullIndexes(row);
                continue;
            }
            int length = feature.getLength(rowSeed);
            if (feature.getDefinition().list()) {
                column.addListLengths(length);
            }
            for (int index = 0; index < length; index++) {
                switch (feature.getDefinition().type()) {
                    case BOOL -> column.addBools(feature.getLong(rowSeed, index) != 0);
                    case INT8, INT32, INT64 -> column.addInts(feature.getLong(rowSeed, index));
                    case FLOAT16, FLOAT32 -> column.addFloats(feature.getFloat(rowSeed, index));
                    case FLOAT64 -> column.addDoubles(feature.getDouble(rowSeed, index));
                }
            }
        }
        return column.build();
    }
}
