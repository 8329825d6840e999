package io.trimfan.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.Row;
import io.trimfan.core.value.FeatureValue;
import io.trimfan.store.FeatureStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;

/** Shuffled and repeated events of some posts, and the rows that they must leave. */
final class CounterStream {
    static final Catalog CATALOG = Catalog.parse("""
            {"features":[{"name":"likes","scope":"candidate","type":"int32"},
                         {"name":"shares","scope":"candidate","type":"int32"},
                         {"name":"history","scope":"user","type":"int64","list":true}],
             "cold_start":[{"scope":"candidate","values":{"likes":0,"shares":0}}]}""".getBytes(UTF_8));

    private static final int EVENTS_PER_POST = 3;

    private final List<String> records = new ArrayList<>();
    private final List<Map<String, FeatureValue>> expectedRows = new ArrayList<>();

    CounterStream(int postCount) {
        Random random = new Random(1);
        long startMillis = System.currentTimeMillis() - 60_000;
        for (int id = 0; id < postCount; id++) {
            Map<String, FeatureValue> row =
                    new HashMap<>(Map.of("likes", createValue("likes", 0), "shares", createValue("shares", 0)));
            for (int index = 0; index < EVENTS_PER_POST; index++) {
                int value = random.nextInt(1, 1000);
                String name = random.nextBoolean() ? "likes" : "shares";
                row.put(name, createValue(name, value));
                if (random.nextInt(4) == 0) {
                    row.replaceAll((other, _) -> createValue(other, value));
                    records.add("""
                            {"operation":"write","scope":"candidate","event_time_ms":%d,"rows":[{"id":%d,"likes":%d,"shares":%d}]}""".formatted(startMillis + index, id, value, value));
                } else {
                    records.add(formatUpdate(id, name, value, startMillis + index));
                }
            }
            if (random.nextInt(10) == 0) {
                records.add("""
                        {"operation":"delete","scope":"candidate","event_time_ms":%d,"ids":[%d]}""".formatted(startMillis + EVENTS_PER_POST, id));
                row.clear();
            }
            records.add(records.get(random.nextInt(records.size())));
            expectedRows.add(row);
        }
        Collections.shuffle(records, random);
    }

    static String formatUpdate(long id, String featureName, int value, long eventMillis) {
        return """
                {"operation":"update","scope":"candidate","create_missing":true,"event_time_ms":%d,"rows":[{"id":%d,"%s":%d}]}""".formatted(eventMillis, id, featureName, value);
    }

    static FeatureValue createValue(String featureName, int value) {
        return FeatureValue.ofLongs(CATALOG.findFeature(featureName), value);
    }

    List<String> getRecords() {
        return records;
    }

    void assertRows(FeatureStore store) {
        Row[] rows = store.fetchRows(
                        Scope.CANDIDATE,
                        LongStream.range(0, expectedRows.size()).toArray())
                .join();
        for (int id = 0; id < rows.length; id++) {
            assertThat(rows[id] == null ? Map.of() : rows[id].toValues())
                    .as("id=%d", id)
                    .isEqualTo(expectedRows.get(id));
        }
    }
}
