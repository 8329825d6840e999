package io.trimfan.core.change;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * One change of one entity. A row in {@code content} carries its revision. Except in an import, the content's metadata
 * holds the change's parameters: nothing, or a big-endian int64 event time and then what the {@link Kind} says.
 */
public record EntityChange(Kind kind, Scope scope, long id, StoredEntity content) {
    /** A change without an event time always applies. */
    public static final long NO_EVENT_TIME = EntityMetadata.NO_TIME;

    /** The ordinals are stored and sent, so new constants go last. */
    public enum Kind {
        /**
         * Replaces the groups that the content's row has. Parameters: each group's int64 time to live in
         * milliseconds or 0, and optionally the uint8 {@link TtlSource}, which rule versions 1 and 2 ignore.
         */
        WRITE,
        DELETE,
        /** Stores the content as it is, for a copy or a restore, unless the store has the entity. */
        IMPORT,
        /** Changes some features. Parameters: the int64 revision, and each {@link FeatureAssignment}. */
        UPDATE,
        /** Only removes what has expired, as every other change except an import does first. */
        EXPIRE,
        /** See {@link ImportPart}. Only the replicated store takes it. */
        IMPORT_PART,
        /**
         * Makes a shard of the replicated store refuse every later batch. Its ID is that of the fence's owner, and it is alone in its batch. Its
         * outcome is {@code APPLIED_TO_EXISTING} if the shard was fenced.
         */
        FENCE,
        /** Undoes {@link #FENCE}, in the same form. */
        UNFENCE,
        /**
         * Makes a shard of the replicated store refuse reads, and every change but an import. It is alone in its batch. Its outcome is
         * {@code APPLIED_TO_EXISTING} if the shard had an unfinished import.
         */
        START_IMPORT,
        /** Undoes {@link #START_IMPORT}, in the same form. */
        FINISH_IMPORT,
        /** A {@link #WRITE} whose TTLs count from its event time. */
        WRITE_WITH_EVENT_TTL,
        /**
         * An {@link #UPDATE} that also sets the expiry of its groups, and creates the missing ones from those of the content's row, if it
         * has one. Parameters: the int64 revision, an int32 count of groups, each an int64 layout ID and an int64 TTL in
         * milliseconds from the event time or 0, and each {@link FeatureAssignment}.
         */
        UPDATE_WITH_TTL,
        /** An {@link #IMPORT} that replaces whatever the store has. Only the owner of a move can send it, to the move's target. */
        REPLACE,
        /**
         * Replaces a shard's {@link MoveMark} with the content's metadata, if it equals the content's row. It is alone in its batch. Its
         * outcome is {@code APPLIED_TO_EXISTING} or {@code STALE_EVENT}.
         */
        REPLACE_MARK;

        public boolean isWrite() {
            return this == WRITE || this == WRITE_WITH_EVENT_TTL;
        }

        public boolean isUpdate() {
            return this == UPDATE || this == UPDATE_WITH_TTL;
        }

        /** Returns the first {@link ChangeRule#VERSION} that applies this kind safely. */
        public int getMinRuleVersion() {
            return switch (this) {
                case WRITE, DELETE, UPDATE, EXPIRE -> 1;
                case IMPORT, IMPORT_PART, FENCE, UNFENCE -> 2;
                case START_IMPORT, FINISH_IMPORT -> 4;
                case WRITE_WITH_EVENT_TTL, UPDATE_WITH_TTL, REPLACE, REPLACE_MARK -> 5;
            };
        }
    }

    public static EntityChange ofWrite(Scope scope, long id, byte[] encodedRow) {
        return new EntityChange(Kind.WRITE, scope, id, StoredEntity.ofRow(encodedRow));
    }

    /** {@code ttlMillis} has an element for each group of the row, which is 0 if the group does not expire. */
    public static EntityChange ofWrite(
            Scope scope, long id, byte[] encodedRow, long eventTimeMillis, long[] ttlMillis) {
        return ofWrite(scope, id, encodedRow, eventTimeMillis, ttlMillis, TtlSource.REQUEST);
    }

    public static EntityChange ofWrite(
            Scope scope, long id, byte[] encodedRow, long eventTimeMillis, long[] ttlMillis, TtlSource ttlSource) {
        ByteArrayDataOutput parameters = startParameters(eventTimeMillis);
        Arrays.stream(ttlMillis).forEach(parameters::writeLong);
        parameters.writeByte(TtlSource.VALUES.indexOf(ttlSource));
        return new EntityChange(Kind.WRITE, scope, id, new StoredEntity(encodedRow, parameters.toByteArray()));
    }

    public static EntityChange ofUpdate(
            Scope scope, long id, long revision, List<FeatureAssignment> assignments, long eventTimeMillis) {
        ByteArrayDataOutput parameters = startParameters(eventTimeMillis);
        parameters.writeLong(revision);
        assignments.forEach(assignment -> assignment.writeTo(parameters));
        return ofParameters(Kind.UPDATE, scope, id, parameters);
    }

    /** {@code coldStartRow} is empty unless missing groups are to be created. */
    public static EntityChange ofUpdateWithTtl(
            Scope scope,
            long id,
            long revision,
            List<FeatureAssignment> assignments,
            long eventTimeMillis,
            Map<GroupLayout, Long> ttlMillisByLayout,
            byte[] coldStartRow) {
        ByteArrayDataOutput parameters = startParameters(eventTimeMillis);
        parameters.writeLong(revision);
        parameters.writeInt(ttlMillisByLayout.size());
        ttlMillisByLayout.forEach((layout, ttlMillis) -> {
            parameters.writeLong(layout.getId());
            parameters.writeLong(ttlMillis);
        });
        assignments.forEach(assignment -> assignment.writeTo(parameters));
        return new EntityChange(
                Kind.UPDATE_WITH_TTL, scope, id, new StoredEntity(coldStartRow, parameters.toByteArray()));
    }

    public static EntityChange ofDeletion(Scope scope, long id) {
        return new EntityChange(Kind.DELETE, scope, id, StoredEntity.ABSENT);
    }

    public static EntityChange ofDeletion(Scope scope, long id, long eventTimeMillis) {
        return ofParameters(Kind.DELETE, scope, id, startParameters(eventTimeMillis));
    }

    public static EntityChange ofFence(boolean fenced, long ownerId) {
        return new EntityChange(fenced ? Kind.FENCE : Kind.UNFENCE, Scope.USER, ownerId, StoredEntity.ABSENT);
    }

    public static EntityChange ofImportMark(boolean importing) {
        return new EntityChange(importing ? Kind.START_IMPORT : Kind.FINISH_IMPORT, Scope.USER, 0, StoredEntity.ABSENT);
    }

    public static EntityChange ofImport(Scope scope, long id, StoredEntity entity) {
        return new EntityChange(Kind.IMPORT, scope, id, entity);
    }

    public static EntityChange ofReplacement(EntityKey key, StoredEntity entity) {
        return new EntityChange(Kind.REPLACE, key.scope(), key.id(), entity);
    }

    public static EntityChange ofMoveMark(MoveMark expected, MoveMark next) {
        return new EntityChange(Kind.REPLACE_MARK, Scope.USER, 0, new StoredEntity(expected.encode(), next.encode()));
    }

    public static EntityChange ofExpiry(Scope scope, long id) {
        return new EntityChange(Kind.EXPIRE, scope, id, StoredEntity.ABSENT);
    }

    private static ByteArrayDataOutput startParameters(long eventTimeMillis) {
        ByteArrayDataOutput parameters = ByteStreams.newDataOutput();
        parameters.writeLong(eventTimeMillis);
        return parameters;
    }

    private static EntityChange ofParameters(Kind kind, Scope scope, long id, ByteArrayDataOutput parameters) {
        return new EntityChange(kind, scope, id, new StoredEntity(StoredEntity.ABSENT.row(), parameters.toByteArray()));
    }
}
