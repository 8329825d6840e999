package io.trimfan.cli.features;

import io.trimfan.ingest.file.ReadOptions;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The mixin of a command that reads feature files. */
final class FileOptions {
    @Parameters(
            arity = "1..*",
            paramLabel = "FILE",
            description = "A JSON Lines, CSV or Parquet file, or a directory of them.")
    private List<Path> paths;

    @Option(
            names = "--id-column",
            paramLabel = "NAME",
            description = "The column of entity IDs. Default: ${DEFAULT-VALUE}.")
    private String idColumn = ReadOptions.DEFAULT.idColumn();

    @Option(names = "--decimal-comma", description = "Read a CSV value such as 1,234 as 1.234.")
    private boolean decimalComma;

    List<Path> getPaths() {
        return paths;
    }

    ReadOptions toReadOptions() {
        return new ReadOptions(idColumn, decimalComma);
    }
}
