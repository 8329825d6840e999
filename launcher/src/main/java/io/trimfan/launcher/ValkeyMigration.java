package io.trimfan.launcher;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import java.nio.file.Path;

/** Moves the rows of a local cluster that trimfan 0.1 created from its Valkey or Redis servers to a replicated store. */
public final class ValkeyMigration {
    private ValkeyMigration() {}

    static TrimfanException createNotMigratedError(Path directory) {
        return new TrimfanException(
                Code.FAILED_PRECONDITION,
                "the cluster in %s has the Valkey store of trimfan 0.1; to migrate it, run 'cluster stop' and then 'cluster start'",
                directory);
    }
}
