package io.trimfan.root.api.grpc;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;
import static io.trimfan.core.TrimfanException.invalidArgument;
import static io.trimfan.store.EntityEvent.NO_EVENT_TIME;
import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import io.trimfan.api.v1.DeleteEntitiesRequest;
import io.trimfan.api.v1.EntityScope;
import io.trimfan.api.v1.WriteFeaturesRequest;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.column.Column;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.value.EventTimes;
import io.trimfan.root.api.call.ApiLimits;
import io.trimfan.root.api.call.EventBatch;
import io.trimfan.root.api.call.WriteBatch;
import io.trimfan.store.EntityDeletion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one {@link WriteFeaturesRequest} or {@link DeleteEntitiesRequest}.
 *
 * <p>Generated code would parse all of a write before any limit applies, into objects of up to 18 times its size. This
 * class parses one column at a time, and only those of the written groups.
 */
final class WriteProtobufReader {
    private static final int SCOPE = (WriteFeaturesRequest.SCOPE_FIELD_NUMBER << 3) | WIRETYPE_VARINT;
    private static final int GROUP = (WriteFeaturesRequest.GROUPS_FIELD_NUMBER << 3) | WIRETYPE_LENGTH_DELIMITED;
    private static final int UNPACKED_ID = (WriteFeaturesRequest.IDS_FIELD_NUMBER << 3) | WIRETYPE_FIXED64;
    private static final int PACKED_IDS = (WriteFeaturesRequest.IDS_FIELD_NUMBER << 3) | WIRETYPE_LENGTH_DELIMITED;
    private static final int FEATURE = (WriteFeaturesRequest.FEATURES_FIELD_NUMBER << 3) | WIRETYPE_LENGTH_DELIMITED;
    private static final int EVENT_TIME = (WriteFeaturesRequest.EVENT_TIME_MS_FIELD_NUMBER << 3) | WIRETYPE_VARINT;
    private static final int UNPACKED_ROW_TIME =
            (WriteFeaturesRequest.EVENT_TIMES_MS_FIELD_NUMBER << 3) | WIRETYPE_FIXED64;
    private static final int PACKED_ROW_TIMES =
            (WriteFeaturesRequest.EVENT_TIMES_MS_FIELD_NUMBER << 3) | WIRETYPE_LENGTH_DELIMITED;
    private static final int TTL = (WriteFeaturesRequest.TTL_S_FIELD_NUMBER << 3) | WIRETYPE_VARINT;
    private static final int EVENT_TTL = (WriteFeaturesRequest.TTL_FROM_EVENT_TIME_FIELD_NUMBER << 3) | WIRETYPE_VARINT;
    private static final int CREATE_MISSING = (WriteFeaturesRequest.CREATE_MISSING_FIELD_NUMBER << 3) | WIRETYPE_VARINT;
    private static final Parser<DeleteEntitiesRequest> DELETE_PARSER =
            DiscardUnknownFieldsParser.wrap(DeleteEntitiesRequest.parser());

    private WriteProtobufReader() {}

    static EventBatch readDeleteRequest(byte[] bytes, int offset, int length) throws IOException {
        DeleteEntitiesRequest request = DELETE_PARSER.parseFrom(bytes, offset, length);
        ApiLimits.checkCount("ids", request.getIdsCount(), ApiLimits.MAX_ENTITY_COUNT);
        long[] eventTimes = resolveEventTimes(
                request.hasEventTimeMs() ? request.getEventTimeMs() : null,
                Longs.toArray(request.getEventTimesMsList()),
                request.getIdsCount());
        return new EventBatch(
                toScope(request.getScopeValue()),
                IntStream.range(0, eventTimes.length)
                        .mapToObj(index -> new EntityDeletion(request.getIds(index), eventTimes[index]))
                        .toList());
    }

    // Two passes, because a column can be decoded only after scope, groups and IDs, which may follow it.
    static EventBatch readWriteRequest(byte[] bytes, int offset, int length, Catalog catalog, WriteBatch.Mode mode)
            throws IOException {
        int scopeNumber = EntityScope.ENTITY_SCOPE_UNSPECIFIED_VALUE;
        List<String> groups = new ArrayList<>();
        ProtobufFields.IdList idList = new ProtobufFields.IdList("ids");
        ProtobufFields.IdList rowTimes = new ProtobufFields.IdList("event_times_ms");
        Long batchTime = null;
        Long ttlSeconds = null;
        boolean hasEventTtl = false;
        boolean createsMissing = false;
        CodedInputStream input = ProtobufFields.openMessage(bytes, offset, length);
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            switch (tag) {
                case SCOPE -> scopeNumber = input.readEnum();
                case GROUP -> ProtobufFields.readName(input, "groups", groups);
                case PACKED_IDS -> idList.readPackedIds(input);
                case UNPACKED_ID -> idList.readUnpackedId(input);
                case EVENT_TIME -> batchTime = input.readInt64();
                case PACKED_ROW_TIMES -> rowTimes.readPackedIds(input);
                case UNPACKED_ROW_TIME -> rowTimes.readUnpackedId(input);
                case TTL -> ttlSeconds = input.readInt64();
                case EVENT_TTL -> hasEventTtl = input.readBool();
                case CREATE_MISSING -> createsMissing = input.readBool();
                default -> input.skipField(tag);
            }
        }
        WriteBatch batch = new WriteBatch(
                catalog,
                toScope(scopeNumber),
                groups,
                mode,
                new WriteBatch.Options(ttlSeconds, hasEventTtl, createsMissing));
        long[] ids = idList.copyIds();
        long[] eventTimes = resolveEventTimes(batchTime, rowTimes.copyIds(), ids.length);
        addRows(
                batch,
                ids,
                eventTimes,
                readColumns(ProtobufFields.openMessage(bytes, offset, length), batch, ids.length));
        return batch.toEventBatch();
    }

    /** Returns the event time of each row. */
    private static long[] resolveEventTimes(@Nullable Long batchTime, long[] rowTimes, int rowCount) {
        if (rowTimes.length == 0) {
            long[] times = new long[rowCount];
            Arrays.fill(times, batchTime == null ? NO_EVENT_TIME : EventTimes.checkMillis(batchTime, "event_time_ms"));
            return times;
        }
        if (batchTime != null || rowTimes.length != rowCount) {
            throw invalidArgument(
                    "event_times_ms has %d elements, expected one for each of the %d IDs, and no event_time_ms",
                    rowTimes.length, rowCount);
        }
        for (long time : rowTimes) {
            EventTimes.checkMillis(time, "an element of event_times_ms");
        }
        return rowTimes;
    }

    private static Map<WriteBatch.Field, Column> readColumns(CodedInputStream input, WriteBatch batch, int rowCount)
            throws IOException {
        Map<Feature, ByteBuffer> serializedColumns = new LinkedHashMap<>();
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            if (tag == FEATURE) {
                ProtobufFields.FeatureEntry entry = ProtobufFields.readFeatureEntry(input);
                serializedColumns.put(batch.getField(entry.name()).feature(), entry.column());
            } else {
                input.skipField(tag);
            }
        }
        Map<WriteBatch.Field, Column> columns = new LinkedHashMap<>();
        for (Map.Entry<Feature, ByteBuffer> entry : serializedColumns.entrySet()) {
            columns.put(
                    batch.getField(entry.getKey().name()),
                    ColumnDecoder.readColumn(entry.getKey(), entry.getValue(), rowCount));
        }
        return columns;
    }

    private static void addRows(
            WriteBatch batch, long[] ids, long[] eventTimes, Map<WriteBatch.Field, Column> columns) {
        try {
            for (int row = 0; row < ids.length; row++) {
                for (Map.Entry<WriteBatch.Field, Column> entry : columns.entrySet()) {
                    entry.getKey().setValue(entry.getValue().getValue(row));
                }
                batch.finishRow(ids[row], eventTimes[row]);
            }
        } catch (TrimfanException e) {
            throw batch.addRowIndex(e);
        }
    }

    private static Scope toScope(int number) {
        return switch (number) {
            case EntityScope.ENTITY_SCOPE_USER_VALUE -> Scope.USER;
            case EntityScope.ENTITY_SCOPE_CANDIDATE_VALUE -> Scope.CANDIDATE;
            default ->
                throw invalidArgument(
                        "scope=%s, expected ENTITY_SCOPE_USER or ENTITY_SCOPE_CANDIDATE",
                        requireNonNullElse(EntityScope.forNumber(number), EntityScope.UNRECOGNIZED));
        };
    }
}
