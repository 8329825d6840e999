package io.trimfan.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonTest {
    record Sample(int rowCount, Instant createdAt) {}

    @Test
    void usesSnakeCaseKeysAndIsoTimes() {
        Sample sample = new Sample(3, Instant.EPOCH);
        byte[] json = Json.toBytes(sample);
        assertThat(new String(json, UTF_8)).isEqualTo("{\"row_count\":3,\"created_at\":\"1970-01-01T00:00:00Z\"}");
        assertThat(Json.parse(json, Sample.class, "sample")).isEqualTo(sample);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"rows":1}                    | unknown key 'rows'
            {"row_count":1,"row_count":2} | Duplicate field 'row_count'
            {"row_count":1.5}             | 1.5
            {"row_count":1} {}            | Trailing token
            {"row_count":                 | line 1, column 14
            null                          | is null
            """)
    void errorNamesTheDocumentAndTheCause(String json, String cause) {
        assertThatThrownBy(() -> Json.parse(json.getBytes(UTF_8), Sample.class, "sample"))
                .isInstanceOf(TrimfanException.class)
                .hasMessageStartingWith("sample ")
                .hasMessageContaining(cause);
    }
}
