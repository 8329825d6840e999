package io.trimfan.ingest;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.RateLimiter;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.change.ChangeOutcome;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.ingest.EventOptions.Operation;
import io.trimfan.ingest.file.FeatureFiles;
import io.trimfan.ingest.file.InputFile;
import io.trimfan.store.BulkWriter;
import io.trimfan.store.EntityEvent;
import io.trimfan.store.EntityUpdate;
import io.trimfan.store.FeatureStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Streams files into a store, in file order. A load that stops has written exactly the valid rows before that point. */
public final class FeatureLoader {
    private static final int LIMITED_BATCHES_PER_SECOND = 20;

    private final LoadOptions options;
    private final LoadSchema schema;
    private final OutcomeCounts outcomes = new OutcomeCounts();
    private final Set<GroupLayout> updatedLayouts = ConcurrentHashMap.newKeySet();
    private final @Nullable BulkWriter writer;
    private final @Nullable RateLimiter rateLimiter;
    private final StaleEventFilter staleEventFilter = new StaleEventFilter();
    private long filteredRowCount;

    private FeatureLoader(Catalog catalog, LoadOptions options, @Nullable FeatureStore store, LoadRate rate) {
        this.options = options;
        schema = new LoadSchema(catalog, options);
        writer = store == null ? null : new BulkWriter(store, options.scope());
        long rowsPerSecond = store == null
                ? LoadRate.NO_LIMIT
                : rate.selectRowsPerSecond(Lists.transform(
                        schema.getLayouts(), layout -> layout.getGroup().name()));
        rateLimiter = rowsPerSecond == LoadRate.NO_LIMIT ? null : RateLimiter.create((double) rowsPerSecond);
    }

    /**
     * Loads files and directories. Invalid options and paths throw; any later failure is in the summary.
     *
     * @param store null to validate the rows without writing them
     */
    public static LoadSummary loadFiles(
            List<Path> paths, Catalog catalog, LoadOptions options, @Nullable FeatureStore store, LoadListener listener)
            throws IOException {
        return loadFiles(paths, catalog, options, store, LoadRate.UNLIMITED, listener);
    }

    /** Like the other overload, with a limit on the rate of writes. */
    public static LoadSummary loadFiles(
            List<Path> paths,
            Catalog catalog,
            LoadOptions options,
            @Nullable FeatureStore store,
            LoadRate rate,
            LoadListener listener)
            throws IOException {
        return new FeatureLoader(catalog, options, store, rate)
                .runLoad(FeatureFiles.listFiles(paths, options.lastFileWins()), listener);
    }

    private LoadSummary runLoad(List<InputFile> files, LoadListener listener) throws IOException {
        long startNanos = System.nanoTime();
        Set<String> errors = new LinkedHashSet<>();
        RowPipeline pipeline = new RowPipeline(options, schema, listener, (_, rows) -> writeRows(rows));
        try (staleEventFilter) {
            if (options.events().operation() != Operation.DELETE && ConflictCheck.isRequired(files)) {
                checkNoConflict(files, errors);
            }
            pipeline.readFiles(Lists.transform(files, InputFile::path));
        } catch (TrimfanException e) {
            errors.add(String.valueOf(e.getMessage()));
        }

        long unconfirmedRowCount = 0;
        if (writer != null) {
            try {
                writer.awaitCompletion();
            } catch (TrimfanException e) {
                errors.add(String.valueOf(e.getMessage()));
            }
            unconfirmedRowCount = writer.getSubmittedRowCount() + filteredRowCount - countRows(_ -> true);
        }
        return new LoadSummary(
                schema.getLayouts().stream()
                        .filter(layout ->
                                options.events().operation() != Operation.UPDATE || updatedLayouts.contains(layout))
                        .map(layout -> layout.getGroup().name())
                        .toList(),
                pipeline.getValidRowCount(),
                countRows(outcome -> !outcome.isSkipped()),
                outcomes.awaitCounts(),
                unconfirmedRowCount,
                pipeline.getInvalidRowCount(),
                pipeline.getCompletedFileCount(),
                files.size(),
                schema.getIgnoredColumns(),
                (System.nanoTime() - startNanos) / 1e9,
                errors.isEmpty() ? null : String.join("; ", errors));
    }

    private long countRows(Predicate<ChangeOutcome> filter) {
        return outcomes.awaitCounts().entrySet().stream()
                .filter(entry -> filter.test(entry.getKey()))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    /**
     * Reads the files once without writing, so that a conflict leaves the store unchanged. Adds to {@code errors} an invalid
     * row at which the load will stop.
     */
    private void checkNoConflict(List<InputFile> files, Set<String> errors) throws IOException {
        for (InputFile file : files) {
            if (InputFile.isPipe(file.path())
                    && files.stream()
                                    .filter(other -> other.argumentIndex() == file.argumentIndex())
                                    .count()
                            > 1) {
                throw TrimfanException.invalidArgument(
                        "%s is a pipe in a directory, and cannot be read twice to check files that have no order; pass it"
                                + " as an argument of its own",
                        file.path());
            }
        }
        // Each remaining pipe is ordered relative to every other input, so it conflicts with none.
        List<InputFile> regularFiles =
                files.stream().filter(file -> !InputFile.isPipe(file.path())).toList();
        try (ConflictCheck check = new ConflictCheck(regularFiles)) {
            try {
                new RowPipeline(options, schema, LoadListener.NONE, check::addRows)
                        .readFiles(Lists.transform(regularFiles, InputFile::path));
            } catch (TrimfanException e) {
                if (ConflictCheck.isRequiredWithinDirectory(files)) {
                    throw e;
                }
                errors.add(String.valueOf(e.getMessage()));
            }
            check.checkRows();
        }
    }

    private void writeRows(List<InputEvent> inputRows) {
        for (InputEvent row : inputRows) {
            if (row.event() instanceof EntityUpdate update) {
                updatedLayouts.addAll(update.valuesByGroup().keySet());
            }
        }
        if (writer == null) {
            return;
        }
        List<EntityEvent> rows = staleEventFilter.removeStaleValues(inputRows);
        outcomes.addStaleRows(inputRows.size() - rows.size());
        filteredRowCount += inputRows.size() - rows.size();
        if (rows.isEmpty()) {
            return;
        }
        if (rateLimiter == null) {
            outcomes.addWrite(writer.submitRows(rows));
            return;
        }
        for (List<EntityEvent> batch :
                Lists.partition(rows, (int) Math.ceil(rateLimiter.getRate() / LIMITED_BATCHES_PER_SECOND))) {
            rateLimiter.acquire(batch.size());
            outcomes.addWrite(writer.submitRows(batch));
        }
    }
}
