package io.trimfan.storeserver;

import static org.awaitility.Awaitility.await;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.change.ChangeBatch;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.PackedGroup;
import io.trimfan.core.row.RowFormat;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.storeserver.state.ShardReplica;
import io.trimfan.storeserver.state.ShardReplica.Commit;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Rows of one small group, and a writer that sends them straight to a replica. */
public final class TestRows {
    private static final Feature FEATURE =
            Feature.of("topic_ids", Scope.CANDIDATE, ValueType.INT64).asList().withGroup("topics");
    private static final GroupLayout LAYOUT =
            GroupLayout.of(new FeatureGroup(Scope.CANDIDATE, "topics", List.of(FEATURE)));

    static final PackedGroup GROUP =
            PackedGroup.of(LAYOUT, Map.of(FEATURE.name(), FeatureValue.ofLongs(FEATURE, new long[128])));

    private TestRows() {}

    /** Returns the write of a row of about 1 KB. */
    public static EntityChange createWrite(long id, long revision) {

        return EntityChange.ofWrite(Scope.CANDIDATE, id, RowFormat.encode(revision, List.of(GROUP)));
    }

    public static ChangeBatch createBatch(
            UUID writerId, long sequence, long firstPendingSequence, EntityChange... changes) {
        return new ChangeBatch(writerId, sequence, firstPendingSequence, List.of(LAYOUT.toJson()), List.of(changes));
    }

    /** Gives the IDs below {@code rowCount} the {@code revision}, retrying until that is acknowledged. */
    @CanIgnoreReturnValue
    static Commit writeRows(ShardReplica replica, int rowCount, long revision) {
        byte[] batch = createBatch(
                        UUID.randomUUID(),
                        0,
                        0,
                        LongStream.range(0, rowCount)
                                .mapToObj(id -> createWrite(id, revision))
                                .toArray(EntityChange[]::new))
                .encode();
        return await().atMost(TestStore.TIMEOUT)
                .pollDelay(Duration.ZERO)
                .ignoreExceptions()
                .until(() -> replica.submitBatch(batch).join(), Objects::nonNull);
    }

    /** Returns the distinct revisions of the IDs below {@code rowCount} as of this call or later, with 0 for no row. */
    static Set<Long> readRevisions(ShardReplica replica, int rowCount) {
        long startNanos = System.nanoTime();
        await().atMost(TestStore.TIMEOUT)
                .until(replica::findReadIndex, readIndex -> readIndex != null && readIndex.nanos() - startNanos >= 0);
        Scope[] scopes = new Scope[rowCount];
        Arrays.fill(scopes, Scope.CANDIDATE);
        return Arrays.stream(
                        replica.readRows(scopes, LongStream.range(0, rowCount).toArray())
                                .rows())
                .map(row -> row == null ? 0 : RowFormat.readRevision(row))
                .collect(Collectors.toSet());
    }
}
