package io.trimfan.ingest;

import java.util.List;

/** Selects the limit on the rate of a load, once the groups that it may write are known. */
@FunctionalInterface
public interface LoadRate {
    long NO_LIMIT = 0;
    LoadRate UNLIMITED = _ -> NO_LIMIT;

    long selectRowsPerSecond(List<String> groupNames);
}
