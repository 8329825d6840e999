package io.trimfan.microbench.store;

import static java.util.stream.Collectors.joining;

import io.trimfan.bench.generator.Dataset;
import io.trimfan.bench.generator.GeneratedFeature;
import io.trimfan.bench.workload.Workload;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;

/** Writes random candidates of the main benchmark with DuckDB's defaults. Arguments: {@code FILE ROW_COUNT}. */
public final class ParquetGenerator {
    private ParquetGenerator() {}

    public static void main(String[] arguments) throws SQLException {
        String columns = new Dataset(Workload.read(Path.of("workloads/wanderpost.json")))
                .getFeatures(Scope.CANDIDATE).stream()
                        .map(GeneratedFeature::getDefinition)
                        .map(feature -> "%s AS \"%s\"".formatted(createExpression(feature), feature.name()))
                        .collect(joining(", "));
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            statement.execute("COPY (SELECT id, %s FROM range(%d) ids(id)) TO '%s' (FORMAT parquet)"
                    .formatted(columns, Long.parseLong(arguments[1]), arguments[0].replace("'", "''")));
        }
    }

    private static String createExpression(Feature feature) {
        // DuckDB has no float16, so the loader converts those columns.
        String element = switch (feature.type()) {
            case BOOL -> "random() < 0.5";
            case INT8 -> "(random() * 254 - 127)::TINYINT";
            case INT32 -> "(random() * 1e9)::INTEGER";
            case INT64 -> "(random() * 1e18)::BIGINT";
            case FLOAT16, FLOAT32 -> "random()::FLOAT";
            case FLOAT64 -> "random()";
            case STRING -> "'category_' || (random() * 100)::INTEGER";
        };
        String length = feature.list() ? "id % 9" : Integer.toString(feature.dimension());
        String value = feature.isScalar() || feature.isString()
                ? element
                : "[%s FOR x IN range(%s)]".formatted(element, length);
        return feature.nullable() ? "if(random() < 0.05, %s, NULL)".formatted(value) : value;
    }
}
