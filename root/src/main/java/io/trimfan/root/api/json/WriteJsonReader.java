package io.trimfan.root.api.json;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static io.trimfan.store.EntityEvent.NO_EVENT_TIME;

import com.fasterxml.jackson.core.JsonParser;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.value.EventTimes;
import io.trimfan.core.value.ValueJson;
import io.trimfan.root.api.call.ApiLimits;
import io.trimfan.root.api.call.EventBatch;
import io.trimfan.root.api.call.WriteBatch;
import io.trimfan.store.EntityDeletion;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the JSON body of one write, update or deletion. */
final class WriteJsonReader {
    private static final String OPERATION_KEY = "operation";
    private static final String EVENT_TIME_KEY = "event_time_ms";

    private @Nullable String operation;
    private @Nullable Scope scope;
    private List<String> groups = List.of();
    private long @Nullable [] ids;
    private boolean hasRows;
    private long eventTimeMillis = NO_EVENT_TIME;
    private @Nullable Long ttlSeconds;
    private boolean hasEventTtl;
    private boolean createsMissing;
    private @Nullable Long rowId;
    private long rowEventTimeMillis;

    EventBatch readStreamRecord(byte[] body, Catalog catalog) {
        JsonFields.readDocument(body, (key, parser) -> {
            if (key.equals(OPERATION_KEY)) {
                operation = JsonFields.readString(parser, key);
            }
            parser.skipChildren();
        });
        return switch (JsonFields.requireField(operation, OPERATION_KEY)) {
            case "write" -> readWriteRequest(body, catalog, WriteBatch.Mode.REPLACE);
            case "update" -> readWriteRequest(body, catalog, WriteBatch.Mode.UPDATE);
            case "delete" -> readDeleteRequest(body);
            default ->
                throw invalidArgument("operation is '%.100s', expected 'write', 'update' or 'delete'", operation);
        };
    }

    /** Throws, unless {@code key} is a stream record's operation. */
    private void checkOtherKey(String key, String... expectedKeys) {
        if (operation == null || !key.equals(OPERATION_KEY)) {
            throw JsonFields.createUnknownKeyError(key, expectedKeys);
        }
    }

    // Two passes, because the rows can be decoded only after scope and groups, which may follow them.
    EventBatch readWriteRequest(byte[] body, Catalog catalog, WriteBatch.Mode mode) {
        JsonFields.readDocument(body, (key, parser) -> {
            switch (key) {
                case "scope" -> scope = readScope(parser);
                case "groups" -> groups = JsonFields.readNames(parser, key);
                case EVENT_TIME_KEY -> eventTimeMillis = readEventTime(parser);
                case "ttl_s" -> ttlSeconds = JsonFields.readLong(parser, key);
                case "ttl_from_event_time" -> hasEventTtl = JsonFields.readBoolean(parser, key);
                case "create_missing" -> createsMissing = JsonFields.readBoolean(parser, key);
                case "rows" -> {
                    hasRows = true;
                    parser.skipChildren();
                }
                default ->
                    checkOtherKey(
                            key,
                            "scope",
                            "groups",
                            "rows",
                            EVENT_TIME_KEY,
                            "ttl_s",
                            "ttl_from_event_time",
                            "create_missing");
            }
        });
        if (scope == null || !hasRows) {
            throw invalidArgument("the keys 'scope' and 'rows' are required");
        }
        WriteBatch batch = new WriteBatch(
                catalog, scope, groups, mode, new WriteBatch.Options(ttlSeconds, hasEventTtl, createsMissing));
        JsonFields.readDocument(body, (key, parser) -> {
            if (key.equals("rows")) {
                JsonFields.readArray(parser, key, ApiLimits.MAX_ENTITY_COUNT, () -> readRow(parser, batch));
            } else {
                parser.skipChildren();
            }
        });
        return batch.toEventBatch();
    }

    EventBatch readDeleteRequest(byte[] body) {
        JsonFields.readDocument(body, (key, parser) -> {
            switch (key) {
                case "scope" -> scope = readScope(parser);
                case EVENT_TIME_KEY -> eventTimeMillis = readEventTime(parser);
                case "ids" -> ids = JsonFields.readEntityIds(parser, key);
                default -> checkOtherKey(key, "scope", "ids", EVENT_TIME_KEY);
            }
        });
        return new EventBatch(
                JsonFields.requireField(scope, "scope"),
                Arrays.stream(JsonFields.requireField(ids, "ids"))
                        .mapToObj(id -> new EntityDeletion(id, eventTimeMillis))
                        .toList());
    }

    private void readRow(JsonParser parser, WriteBatch batch) throws IOException {
        rowId = null;
        rowEventTimeMillis = eventTimeMillis;
        try {
            JsonFields.readObject(parser, "the row", (key, _) -> {
                if (key.equals("id")) {
                    rowId = ValueJson.readEntityId(parser, key);
                } else if (key.equals(EVENT_TIME_KEY) && !batch.hasField(key)) {
                    rowEventTimeMillis = readEventTime(parser);
                } else if (key.equals(EVENT_TIME_KEY) && batch.hasSeveralImplicitGroups()) {
                    throw invalidArgument(
                            "'%s' is both a row's event time and a feature of this scope; set groups, with that feature's group only if the key is the feature",
                            key);
                } else {
                    WriteBatch.Field field = batch.getField(key);
                    field.setValue(ValueJson.readValue(parser, field.feature()));
                }
            });
            batch.finishRow(JsonFields.requireField(rowId, "id"), rowEventTimeMillis);
        } catch (TrimfanException e) {
            throw batch.addRowIndex(e);
        }
    }

    private static long readEventTime(JsonParser parser) throws IOException {
        return EventTimes.checkMillis(JsonFields.readLong(parser, EVENT_TIME_KEY), EVENT_TIME_KEY);
    }

    private static Scope readScope(JsonParser parser) throws IOException {
        String name = JsonFields.readString(parser, "scope");
        return switch (name) {
            case "user" -> Scope.USER;
            case "candidate" -> Scope.CANDIDATE;
            default -> throw invalidArgument("scope is '%.100s', expected 'user' or 'candidate'", name);
        };
    }
}
