package io.trimfan.root.fetch;

import io.trimfan.core.row.Row;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One row of a store call in progress. */
record PendingRow(CompletableFuture<@Nullable Row[]> batch, int batchIndex, long startNanos) {}
