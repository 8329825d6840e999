package io.trimfan.store.change;

import io.trimfan.core.catalog.Scope;

/** One change of one entity. A row in {@code content} carries its revision. */
public record EntityChange(Kind kind, Scope scope, long id, StoredEntity content) {
    /** The ordinals are stored and sent, so new constants go last. */
    public enum Kind {
        /** Replaces the groups that the content's row has, and keeps the others. */
        WRITE,
        DELETE,
        /** Stores the content as it is, for a copy or a restore. */
        IMPORT
    }

    public static EntityChange ofWrite(Scope scope, long id, byte[] encodedRow) {
        return new EntityChange(Kind.WRITE, scope, id, StoredEntity.ofRow(encodedRow));
    }

    public static EntityChange ofDeletion(Scope scope, long id) {
        return new EntityChange(Kind.DELETE, scope, id, StoredEntity.ABSENT);
    }

    public static EntityChange ofImport(Scope scope, long id, StoredEntity entity) {
        return new EntityChange(Kind.IMPORT, scope, id, entity);
    }
}
