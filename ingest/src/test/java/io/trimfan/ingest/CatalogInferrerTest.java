package io.trimfan.ingest;

import static io.trimfan.core.catalog.Scope.CANDIDATE;
import static io.trimfan.ingest.TestLoad.AGE;
import static io.trimfan.ingest.TestLoad.CTR;
import static io.trimfan.ingest.TestLoad.TAGS;
import static org.assertj.core.api.Assertions.assertThat;

import io.trimfan.core.catalog.Feature;
import io.trimfan.core.catalog.ValueType;
import io.trimfan.ingest.CatalogInferrer.Draft;
import io.trimfan.ingest.file.ReadOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CatalogInferrerTest {
    private static final Feature EMBEDDING =
            Feature.of("embedding", CANDIDATE, ValueType.FLOAT32).withDimension(2);

    @AutoClose
    final TestLoad load = new TestLoad();

    /** Infers a catalog, and asserts that the file loads with it. */
    private Draft inferAndLoad(Path file) throws IOException {
        Draft draft = CatalogInferrer.inferFeatures(List.of(file), ReadOptions.DEFAULT, CANDIDATE, "default");
        load.features = draft.features();
        load.ignoreUnknownKeys = true;
        assertThat(load.loadFile(file).error()).isNull();
        return draft;
    }

    @Test
    void infersJsonTypesFromAllRows() throws IOException {
        Draft draft = inferAndLoad(load.writeText("rows.jsonl", """
                {"id":1,"ctr_7d":0,"tags":[1],"embedding":[1,2],"video":true,"author":1,"time":1.5,"title":"a"}
                {"id":2,"ctr_7d":0.5,"tags":[],"embedding":[0.5,2],"video":false,"author":"5000000000","time":17e8}
                {"id":3,"ctr_7d":NaN,"embedding":[3,4],"video":true,"author":3,"time":2,"place":{"x":1}}
                """));

        assertThat(draft.features())
                .containsExactly(
                        CTR,
                        TAGS,
                        EMBEDDING,
                        Feature.of("video", CANDIDATE, ValueType.BOOL),
                        Feature.of("author", CANDIDATE, ValueType.INT64),
                        Feature.of("time", CANDIDATE, ValueType.FLOAT64));
        assertThat(draft.notes())
                .containsExactly(
                        "column 'title' is omitted: value 'a' is not a number",
                        "column 'place' is omitted: it has type JSON object");
    }

    @Test
    void infersCsvTypesAndNotesEmptyColumn() throws IOException {
        Draft draft = inferAndLoad(load.writeText("rows.csv", ";ID;ctr_7d;likes;unused\n0;1;0,5;3;\n1;2;;4;\n"));

        assertThat(draft.features())
                .containsExactly(
                        CTR,
                        Feature.of("likes", CANDIDATE, ValueType.INT32),
                        Feature.of("unused", CANDIDATE, ValueType.FLOAT32).asNullable());
        assertThat(draft.notes()).containsExactly("column 'unused' has no values, so check its type");
    }

    @Test
    void keepsDeclaredParquetTypes() throws Exception {
        Draft draft = inferAndLoad(load.writeParquet("""
                SELECT i AS id, i::TINYINT AS age, nullif(i, 1)::FLOAT AS ctr_7d, if(i = 0, NULL, range(i)) AS tags,
                       [i, 1]::FLOAT[2] AS embedding, i::UINTEGER AS views, DATE '2020-01-01' AS day
                FROM range(3) numbers(i)""", "zstd"));

        assertThat(draft.features())
                .containsExactly(AGE, CTR, TAGS, EMBEDDING, Feature.of("views", CANDIDATE, ValueType.INT64));
        assertThat(draft.notes()).singleElement().asString().contains("'day' is omitted");
    }
}
