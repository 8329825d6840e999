package io.trimfan.core.deployment;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.MoveMark;

/** What the registry's record of the cluster's feature store allows a process to do with the store that it has opened. */
public enum StoreAccess {
    /** It is the recorded store, or the registry records none. */
    READ_WRITE(Code.UNAVAILABLE, ""),
    /** It is a copy of the recorded store. A write would outdate the rows of the roots that still read the source. */
    READ_ONLY(
            Code.FAILED_PRECONDITION,
            "the feature store is a copy, which takes no writes until `trimfan admin switch-store` makes it the cluster's store"),
    /** Its rows may be outdated by any amount. */
    DENIED(
            Code.UNAVAILABLE,
            "the registry records another feature store; restart with that store's URI, or run `trimfan admin switch-store`"),
    /** Its rows have moved to another store, which this process has not opened. */
    MOVED(Code.UNAVAILABLE, MoveMark.MOVED_MESSAGE),
    /** The record is unread, or the registry is unreachable between a copy and its switch. */
    UNKNOWN(Code.UNAVAILABLE, "the registry has not confirmed that this feature store is the cluster's");

    private final Code code;
    private final String message;

    StoreAccess(Code code, String message) {
        this.code = code;
        this.message = message;
    }

    public boolean allowsReads() {
        return this == READ_WRITE || this == READ_ONLY;
    }

    public void checkReads() {
        if (!allowsReads()) {
            throw createRefusal();
        }
    }

    public void checkWrites() {
        if (this != READ_WRITE) {
            throw createRefusal();
        }
    }

    /** Only for an access other than {@link #READ_WRITE}. */
    public TrimfanException createRefusal() {
        return new TrimfanException(code, "%s", message);
    }
}
