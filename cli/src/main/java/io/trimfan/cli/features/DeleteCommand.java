package io.trimfan.cli.features;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static io.trimfan.store.backend.StoreFutures.awaitResult;
import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.io.Closer;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.ingest.EventOptions;
import io.trimfan.ingest.EventOptions.Operation;
import io.trimfan.ingest.FeatureLoader;
import io.trimfan.ingest.LoadListener;
import io.trimfan.ingest.LoadOptions;
import io.trimfan.ingest.LoadSummary;
import io.trimfan.ingest.file.CsvQuotes;
import io.trimfan.ingest.file.CsvStrings;
import io.trimfan.ingest.file.DecimalMark;
import io.trimfan.ingest.file.ReadOptions;
import io.trimfan.store.EntityDeletion;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.PendingWrite;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code trimfan features delete}. */
@Command(name = "delete", description = "Delete every group of some entities. Roots stop using them within 30 s.")
final class DeleteCommand implements Callable<Integer> {
    private record Result(long deletedCount, long notFoundCount, Map<ChangeOutcome, Long> outcomeCounts) {
        static Result of(Map<ChangeOutcome, Long> counts) {
            return new Result(
                    counts.getOrDefault(ChangeOutcome.APPLIED_TO_EXISTING, 0L),
                    counts.getOrDefault(ChangeOutcome.APPLIED_TO_ABSENT, 0L),
                    counts);
        }
    }

    @Parameters(paramLabel = "ID", description = "The entity IDs.")
    private List<Long> ids = new ArrayList<>();

    @Option(
            names = "--file",
            paramLabel = "FILE",
            description = "Read the IDs from a file or directory that 'features load' accepts. Repeatable.")
    private List<Path> files = new ArrayList<>();

    @Option(
            names = "--id-column",
            paramLabel = "NAME",
            description = "The files' column of entity IDs. Default: ${DEFAULT-VALUE}.")
    private String idColumn = ReadOptions.DEFAULT.idColumn();

    @Option(
            names = "--csv-quotes",
            paramLabel = "standard|literal",
            description =
                    "Whether quotes enclose a CSV field, or are text. Default: standard, unless they enclose rows.")
    private CsvQuotes csvQuotes = CsvQuotes.UNKNOWN;

    @Mixin
    private EventTimeOptions eventTime;

    @Mixin
    private StoreOptions target;

    @Mixin
    private OutputOption output;

    @Override
    public Integer call() throws IOException {
        if (ids.isEmpty() == files.isEmpty()) {
            throw invalidArgument("expected either IDs or --file");
        }
        if (files.isEmpty() && eventTime.getColumn() != null) {
            throw invalidArgument("--event-time-column requires --file");
        }
        try (FeatureStore store = target.openExistingStore();
                Closer closer = Closer.create()) {
            target.prepareWrites(store, /* allowsUnchecked= */ true, closer);
            Result result = files.isEmpty() ? deleteIds(store) : deleteFileRows(store);
            output.printResult(result, () -> {
                output.printLine(
                        "Deleted %d %s rows; %d did not exist.",
                        result.deletedCount(), target.getScope(), result.notFoundCount());
                LoadCommand.printUnappliedRows(result.outcomeCounts(), output);
            });
        }
        return ExitCode.OK;
    }

    private Result deleteIds(FeatureStore store) {
        long eventTimeMillis = eventTime.parseMillis();
        PendingWrite write = store.submitRows(
                target.getScope(),
                ids.stream()
                        .distinct()
                        .map(id -> new EntityDeletion(id, eventTimeMillis))
                        .toList());
        return Result.of(
                awaitResult(write.outcomes()).stream().collect(groupingBy(identity(), TreeMap::new, counting())));
    }

    private Result deleteFileRows(FeatureStore store) throws IOException {
        EventOptions events =
                new EventOptions(Operation.DELETE, eventTime.getColumn(), eventTime.parseMillis(), null, null);
        LoadOptions options = new LoadOptions(
                target.getScope(),
                List.of(),
                new ReadOptions(idColumn, DecimalMark.UNKNOWN, CsvStrings.UNKNOWN, csvQuotes),
                /* ignoreUnknownKeys= */ true,
                0,
                events,
                /* lastFileWins= */ false);
        LoadSummary summary = FeatureLoader.loadFiles(files, Catalog.EMPTY, options, store, LoadListener.NONE);
        Result result = Result.of(summary.outcomeCounts());
        if (summary.error() != null) {
            throw invalidArgument("%s; %d entities were deleted before that", summary.error(), result.deletedCount());
        }
        return result;
    }
}
