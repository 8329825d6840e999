package io.trimfan.root.api.json;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.fasterxml.jackson.core.JsonParser;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Scope;
import io.trimfan.core.value.ValueJson;
import io.trimfan.root.api.call.ApiLimits;
import io.trimfan.root.api.call.DeleteBatch;
import io.trimfan.root.api.call.WriteBatch;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the JSON body of one write or deletion. */
final class WriteJsonReader {
    private @Nullable Scope scope;
    private List<String> groups = List.of();
    private long @Nullable [] ids;
    private boolean hasRows;
    private @Nullable Long rowId;

    // Two passes, because the rows can be decoded only after scope and groups, which may follow them.
    WriteBatch readWriteRequest(byte[] body, Catalog catalog) {
        JsonFields.readDocument(body, (key, parser) -> {
            switch (key) {
                case "scope" -> scope = readScope(parser);
                case "groups" -> groups = JsonFields.readNames(parser, key);
                case "rows" -> {
                    hasRows = true;
                    parser.skipChildren();
                }
                default -> throw JsonFields.createUnknownKeyError(key, "scope", "groups", "rows");
            }
        });
        if (scope == null || !hasRows) {
            throw invalidArgument("the keys 'scope' and 'rows' are required");
        }
        WriteBatch batch = new WriteBatch(catalog, scope, groups);
        JsonFields.readDocument(body, (key, parser) -> {
            if (key.equals("rows")) {
                JsonFields.readArray(parser, key, ApiLimits.MAX_ENTITY_COUNT, () -> readRow(parser, batch));
            } else {
                parser.skipChildren();
            }
        });
        return batch;
    }

    DeleteBatch readDeleteRequest(byte[] body) {
        JsonFields.readDocument(body, (key, parser) -> {
            switch (key) {
                case "scope" -> scope = readScope(parser);
                case "ids" -> ids = JsonFields.readEntityIds(parser, key);
                default -> throw JsonFields.createUnknownKeyError(key, "scope", "ids");
            }
        });
        return new DeleteBatch(JsonFields.requireField(scope, "scope"), JsonFields.requireField(ids, "ids"));
    }

    private void readRow(JsonParser parser, WriteBatch batch) throws IOException {
        rowId = null;
        try {
            JsonFields.readObject(parser, "the row", (key, _) -> {
                if (key.equals("id")) {
                    rowId = ValueJson.readEntityId(parser, key);
                } else {
                    WriteBatch.Field field = batch.getField(key);
                    field.setValue(ValueJson.readValue(parser, field.feature()));
                }
            });
            batch.finishRow(JsonFields.requireField(rowId, "id"));
        } catch (TrimfanException e) {
            throw batch.addRowIndex(e);
        }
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
