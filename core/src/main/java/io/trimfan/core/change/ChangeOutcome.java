package io.trimfan.core.change;

/** What a change did. The ordinals are stored and sent, so new constants go last. */
public enum ChangeOutcome {
    /** The change was applied to an entity that had no row. */
    APPLIED_TO_ABSENT,
    /** The change was applied to an entity that had a row. */
    APPLIED_TO_EXISTING,
    /** Newer events kept some of the groups or features, or a group of an update is missing. After such a deletion, the entity still has a row. */
    APPLIED_IN_PART,
    /** Everything that the change names has a newer event. For an import: the store already has the entity. */
    STALE_EVENT,
    /** The entity was deleted after the event. */
    DELETED,
    /** The entity lacks a group that the update names. An update with an event time waits for an older write. */
    NOTHING_TO_UPDATE,
    /** The entity has no row, and the event is older than {@link ChangeRule#RETENTION}. */
    EVENT_TOO_OLD,
    /** The stored entity cannot be decoded. This fails the call that made the change, and no other. */
    MALFORMED_ENTITY,
    /** A group or the entity would exceed its size limit. This fails the call that made the change, and no other. */
    TOO_LARGE,
    /** The client withheld the change, because the shard's rule is too old for it. This too fails only its own call. */
    OLD_RULE_VERSION,
    /** The store has {@linkplain MoveMark moved}, and did not apply the change. Its client sends it to the target, so no caller sees this. */
    MOVED;

    static ChangeOutcome ofApplied(boolean existed) {
        return existed ? APPLIED_TO_EXISTING : APPLIED_TO_ABSENT;
    }

    /** Whether the change left the row as it was. */
    public boolean isSkipped() {
        return switch (this) {
            case APPLIED_TO_ABSENT, APPLIED_TO_EXISTING, APPLIED_IN_PART -> false;
            case STALE_EVENT,
                    DELETED,
                    NOTHING_TO_UPDATE,
                    EVENT_TOO_OLD,
                    MALFORMED_ENTITY,
                    TOO_LARGE,
                    OLD_RULE_VERSION,
                    MOVED -> true;
        };
    }
}
