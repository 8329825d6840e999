package io.trimfan.ingest;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.core.feature.Scope;
import io.trimfan.ingest.file.ReadOptions;
import java.util.List;

/**
 * What a load writes, and what it tolerates.
 *
 * @param groupNames the groups to replace; if empty, the scope's implicit group, or for an update all of its groups
 * @param ignoreUnknownKeys whether a JSON line may have keys that are not features of the scope
 * @param maxErrorCount how many invalid rows are skipped; the next one stops the load
 * @param lastFileWins whether the paths are given oldest first. The files below one directory have no order even then.
 */
public record LoadOptions(
        Scope scope,
        List<String> groupNames,
        ReadOptions readOptions,
        boolean ignoreUnknownKeys,
        long maxErrorCount,
        EventOptions events,
        boolean lastFileWins) {
    public LoadOptions {
        if (!scope.isStored()) {
            throw invalidArgument("--scope is %s, expected user or candidate", scope);
        }
        if (maxErrorCount < 0) {
            throw invalidArgument("--max-errors is %d, expected 0 or more", maxErrorCount);
        }
    }
}
