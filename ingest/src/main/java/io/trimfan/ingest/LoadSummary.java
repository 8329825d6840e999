package io.trimfan.ingest;

import io.trimfan.core.change.ChangeOutcome;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a load did. Rows are written in file order, so a load that stops has written the valid rows before that point.
 *
 * @param groups the loaded groups; for an update, only those in which a valid row has a feature
 * @param validRowCount the valid rows that were read before the load ended
 * @param writtenRowCount the rows that the store applied, and acknowledged as durable
 * @param outcomeCounts the acknowledged rows, applied or skipped, by outcome
 * @param unconfirmedRowCount the rows that were sent when the store failed, and may or may not be stored
 * @param invalidRowCount the rows that were refused, of which nothing was written
 * @param completedFileCount the files that were read to their end
 * @param ignoredColumns the first few names of columns that were not read
 * @param error why the load stopped early, or null
 */
public record LoadSummary(
        List<String> groups,
        long validRowCount,
        long writtenRowCount,
        Map<ChangeOutcome, Long> outcomeCounts,
        long unconfirmedRowCount,
        long invalidRowCount,
        int completedFileCount,
        int fileCount,
        List<String> ignoredColumns,
        double elapsedSeconds,
        @Nullable String error) {}
