package io.trimfan.store.backend;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;

/** The state, kept in the store itself, in which a store whose rows have moved can be read but refuses every change. */
public final class WriteFence {
    public static final String MESSAGE =
            "the feature store takes no writes, because `trimfan features copy` is moving or has"
                    + " moved its rows to another store; write to that one, or run `trimfan admin resume-store-writes` to keep using this one";

    /** A fence has the owner ID of its last setter, and is removed only with that ID or with this one. */
    public static final long ANY_OWNER = 0;

    private WriteFence() {}

    public static TrimfanException createRefusal() {
        return new TrimfanException(Code.FAILED_PRECONDITION, "%s", MESSAGE);
    }
}
