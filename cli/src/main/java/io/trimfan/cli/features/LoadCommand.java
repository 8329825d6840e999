package io.trimfan.cli.features;

import com.google.common.io.Closer;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.ingest.EventOptions;
import io.trimfan.ingest.EventOptions.Nulls;
import io.trimfan.ingest.EventOptions.Operation;
import io.trimfan.ingest.FeatureLoader;
import io.trimfan.ingest.LoadOptions;
import io.trimfan.ingest.LoadRate;
import io.trimfan.ingest.LoadSummary;
import io.trimfan.store.FeatureStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code trimfan features load}. */
@Command(
        name = "load",
        description = "Write rows from files. Each row replaces whole groups of one entity, so loading again is safe.")
final class LoadCommand implements Callable<Integer> {
    /** Every root reads such rows again, and sends them to every leaf that reads the group. See journal/backfill.md. */
    private static final int SERVED_ROWS_PER_SECOND = 5000;

    @Spec
    private CommandSpec command;

    @Mixin
    private FileOptions files;

    @Mixin
    private StoreOptions target;

    @Mixin
    private OutputOption output;

    @Option(
            names = "--group",
            paramLabel = "GROUP",
            description = "A group to write. Repeatable. Default: the group that is or once was the scope's only one.")
    private List<String> groupNames = new ArrayList<>();

    @Option(
            names = "--max-errors",
            paramLabel = "N",
            description = "Report and skip up to N invalid rows. By default the first one stops the load.")
    private long maxErrorCount;

    @Option(names = "--ignore-unknown-keys", description = "Skip JSON keys that are not features of the scope.")
    private boolean ignoreUnknownKeys;

    @Option(
            names = "--last-file-wins",
            description =
                    "The arguments are listed oldest first, so a later one's row replaces an earlier one's. Default: refuse"
                            + " files that disagree on an ID. The files of one directory must always agree.")
    private boolean lastFileWins;

    @Option(names = "--update", description = "Change only the features that a row has. Creates no entity or group.")
    private boolean update;

    @Option(
            names = "--nulls",
            paramLabel = "set|skip",
            description = "With --update: store a null, or keep the stored value. Default: refuse it.")
    private @Nullable Nulls nulls;

    @Mixin
    private EventTimeOptions eventTime;

    @Option(
            names = "--ttl-s",
            paramLabel = "SECONDS",
            description = "Let the written groups expire; 0 for never. Default: the catalog's TTL.")
    private @Nullable Long ttlSeconds;

    @Option(
            names = "--rows-per-second",
            paramLabel = "N",
            description = "Limit the rate of writes; 0 for no limit. Default: " + SERVED_ROWS_PER_SECOND
                    + " if a deployed model reads a written group.")
    private @Nullable Integer rowsPerSecond;

    @Option(names = "--dry-run", description = "Validate the files, and write nothing.")
    private boolean dryRun;

    @Option(names = "--catalog", paramLabel = "FILE", description = "Use this catalog instead of the cluster's.")
    private @Nullable Path catalogFile;

    /** The model for whose sake the default limit on the rate applies. */
    private @Nullable String limitingModel;

    @Override
    public Integer call() throws IOException {
        if (rowsPerSecond != null && rowsPerSecond < 0) {
            throw TrimfanException.invalidArgument("--rows-per-second is %d, expected 0 or more", rowsPerSecond);
        }
        EventOptions events = new EventOptions(
                update ? Operation.UPDATE : Operation.WRITE,
                eventTime.getColumn(),
                eventTime.parseMillis(),
                ttlSeconds,
                nulls);
        LoadOptions options = new LoadOptions(
                target.getScope(),
                groupNames,
                files.toReadOptions(),
                ignoreUnknownKeys,
                maxErrorCount,
                events,
                lastFileWins);
        Catalog catalog = catalogFile == null ? target.fetchCatalog() : Catalog.parse(Files.readAllBytes(catalogFile));
        LoadSummary summary;
        try (FeatureStore store = dryRun ? null : target.openStore();
                Closer closer = Closer.create();
                ProgressBar progressBar = new ProgressBar(command.commandLine())) {
            if (store != null) {
                target.prepareWrites(store, /* allowsUnchecked= */ catalogFile != null, closer);
            }
            summary = FeatureLoader.loadFiles(
                    files.getPaths(), catalog, options, store, this::selectRowsPerSecond, progressBar);
        }
        output.printResult(summary, () -> printSummary(summary));
        if (summary.error() != null) {
            throw TrimfanException.invalidArgument("%s", summary.error());
        }
        return ExitCode.OK;
    }

    private long selectRowsPerSecond(List<String> writtenGroups) {
        if (rowsPerSecond != null) {
            return rowsPerSecond;
        }
        // With --catalog, a load needs no registry.
        limitingModel = catalogFile == null ? target.findReadingModel(writtenGroups) : null;
        return limitingModel == null ? LoadRate.NO_LIMIT : SERVED_ROWS_PER_SECOND;
    }

    private void printSummary(LoadSummary summary) {
        output.printLine(
                "%s %,d %s rows (groups: %s) in %.1f s.",
                dryRun ? "Dry run: validated" : "Wrote",
                dryRun ? summary.validRowCount() : summary.writtenRowCount(),
                target.getScope(),
                summary.groups().isEmpty() ? "none" : String.join(", ", summary.groups()),
                summary.elapsedSeconds());
        if (limitingModel != null && summary.validRowCount() > SERVED_ROWS_PER_SECOND) {
            output.printLine(
                    "Limited to %,d rows per second, because model '%s' reads them. --rows-per-second changes that.",
                    SERVED_ROWS_PER_SECOND, limitingModel);
        }
        if (!summary.ignoredColumns().isEmpty()) {
            output.printLine("Ignored columns: %s", String.join(", ", summary.ignoredColumns()));
        }
        printUnappliedRows(summary.outcomeCounts(), output);
        if (summary.invalidRowCount() > 0) {
            output.printLine("Invalid rows, not written: %,d", summary.invalidRowCount());
        }
        if (summary.unconfirmedRowCount() > 0) {
            output.printLine("Rows that the store may or may not have saved: %,d", summary.unconfirmedRowCount());
        }
        if (summary.error() != null) {
            output.printLine(
                    "Stopped at the error, with %d of %d files fully read. Loading again is safe.",
                    summary.completedFileCount(), summary.fileCount());
        }
    }

    static void printUnappliedRows(Map<ChangeOutcome, Long> outcomeCounts, OutputOption output) {
        outcomeCounts.forEach((outcome, count) -> {
            if (outcome.isSkipped()) {
                output.printLine("Skipped as %s: %,d", outcome, count);
            } else if (outcome == ChangeOutcome.APPLIED_IN_PART) {
                output.printLine("Applied in part, because newer events are stored or a group is missing: %,d", count);
            }
        });
    }
}
