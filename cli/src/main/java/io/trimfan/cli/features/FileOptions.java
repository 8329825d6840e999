package io.trimfan.cli.features;

import io.trimfan.core.TrimfanException;
import io.trimfan.ingest.file.CsvQuotes;
import io.trimfan.ingest.file.CsvStrings;
import io.trimfan.ingest.file.DecimalMark;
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

    @Option(names = "--decimal-point", description = "Read a CSV value such as 25.000 as 25.")
    private boolean decimalPoint;

    @Option(
            names = "--csv-strings",
            paramLabel = "literal|normalized",
            description =
                    "Store a CSV or partition string such as ' art' or NA as written, or trim it and read NA as null. Default: refuse it.")
    private CsvStrings csvStrings = CsvStrings.UNKNOWN;

    @Option(
            names = "--csv-quotes",
            paramLabel = "standard|literal",
            description =
                    "Whether quotes enclose a CSV field, or are text. Default: standard, unless they enclose rows.")
    private CsvQuotes csvQuotes = CsvQuotes.UNKNOWN;

    List<Path> getPaths() {
        return paths;
    }

    ReadOptions toReadOptions() {
        if (decimalComma && decimalPoint) {
            throw TrimfanException.invalidArgument("--decimal-comma and --decimal-point exclude each other");
        }
        if (decimalComma) {
            return new ReadOptions(idColumn, DecimalMark.COMMA, csvStrings, csvQuotes);
        }
        return new ReadOptions(idColumn, decimalPoint ? DecimalMark.POINT : DecimalMark.UNKNOWN, csvStrings, csvQuotes);
    }
}
