package io.trimfan.root.fetch;

/** The groups of a cached row whose values a lookup needs to be current. */
public enum GroupDemand {
    /** Those that a model reads. */
    REQUIRED_GROUPS,

    /** For a request that reports its inputs. A row with any stale group is fetched again, and still used if that fails. */
    EVERY_GROUP
}
