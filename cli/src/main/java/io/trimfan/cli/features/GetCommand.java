package io.trimfan.cli.features;

import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.util.RawValue;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.row.Row;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.core.value.ValueJson;
import io.trimfan.store.FeatureStore;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code trimfan features get}. */
@Command(name = "get", description = "Print an entity as the store has it now, bypassing the roots' caches.")
final class GetCommand implements Callable<Integer> {
    private record Entity(String id, String revision, List<String> groups, Map<String, RawValue> features) {}

    @Parameters(paramLabel = "ID", description = "The entity ID.")
    private long id;

    @Mixin
    private StoreOptions source;

    @Mixin
    private OutputOption output;

    @Override
    public Integer call() throws IOException {
        Row row = fetchRow();
        List<Feature> features = row.getLayouts().stream()
                .flatMap(layout -> layout.getFeatures().stream())
                .sorted(Feature.CANONICAL_ORDER)
                .toList();
        Map<String, FeatureValue> values = row.toValues();
        Map<String, RawValue> jsonValues = new LinkedHashMap<>();
        List<List<String>> tableRows = new ArrayList<>();
        for (Feature feature : features) {
            String json = formatValue(feature, requireNonNull(values.get(feature.name())));
            jsonValues.put(feature.name(), new RawValue(json));
            tableRows.add(List.of(feature.group(), feature.name(), json));
        }
        List<String> groups = features.stream().map(Feature::group).distinct().toList();
        output.printResult(new Entity(Long.toString(id), Long.toString(row.getRevision()), groups, jsonValues), () -> {
            output.printLine("%s %d, revision %d", source.getScope(), id, row.getRevision());
            output.printTable(List.of("GROUP", "FEATURE", "VALUE"), tableRows);
        });
        return ExitCode.OK;
    }

    private Row fetchRow() {
        source.compareWithRegistry();
        try (FeatureStore store = source.openExistingStore()) {
            Row row = awaitResult(store.fetchRows(source.getScope(), new long[] {id}))[0];
            if (row == null) {
                throw new TrimfanException(Code.NOT_FOUND, "the feature store has no %s %d", source.getScope(), id);
            }
            return row;
        }
    }

    private static String formatValue(Feature feature, FeatureValue value) throws IOException {
        StringWriter json = new StringWriter();
        try (JsonGenerator generator = Json.MAPPER.createGenerator(json)) {
            ValueJson.writeValue(generator, feature, value);
        }
        return json.toString();
    }
}
