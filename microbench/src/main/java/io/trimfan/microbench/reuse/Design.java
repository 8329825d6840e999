package io.trimfan.microbench.reuse;

/** How a root learns which rows a leaf holds. */
enum Design {
    /** From its own frames only. It repairs a frame whose rows were evicted. */
    OWN_SENDS,

    /** From a query before every frame, which then has each row's full key. This is protocol version 1. */
    QUERY,

    /** From the leaf's change journal, and by asking first while many unknown rows are cached. */
    JOURNAL,

    /** {@link #JOURNAL} for a leaf that gets no bit of the root's directory, because other leaves have them all. */
    JOURNAL_WITHOUT_BIT,

    /** {@link #JOURNAL} with a journal that goes back to the signature's first row, where a new mirror starts to read. Leaves use this one. */
    JOURNAL_WITH_HISTORY;

    boolean readsJournal() {
        return this != OWN_SENDS && this != QUERY;
    }
}
