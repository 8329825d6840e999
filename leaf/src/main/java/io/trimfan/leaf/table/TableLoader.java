package io.trimfan.leaf.table;

import io.trimfan.core.catalog.Signature;
import java.util.List;

/** Loads the candidate rows of a leaf's versions, off the serving threads. Thread-safe. */
public interface TableLoader {
    /** Holds the rows of {@code signatures}, and of no others. The state reflects that later, or at once. {@code isServing} is whether the leaf has an active version. */
    void retainSignatures(List<Signature> signatures, boolean isServing);

    /** A frame has named rows that the tables lack, so the state should have their position for a while. */
    void reportMissingRows();

    TableState getState();

    /** Calls {@code listener}, which must not block, after each later change of the state. */
    void setListener(Runnable listener);
}
