package io.trimfan.core;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.trimfan.core.catalog.Catalog;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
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
            {"features":[{"type":"float"}]}          | 'features[0].type' is "float", expected one of ["bool",
            {"features":[{"scope":1}]}               | 'features[0].scope' is 1, expected one of ["
            {"features":[{"nullable":"yes"}]}        | 'features[0].nullable' is "yes", expected true or false
            {"features":[{"dimension":[2]}]}         | 'features[0].dimension' has the wrong type, expected an integer
            {"features":[{"dimension":9999999999}]}  | out of range
            {"features":{"name":"age"}}              | 'features' has the wrong type, expected an array
            {"features":["age"]}                     | 'features[0]' has the wrong type, expected an object
            []                                       | the document has the wrong type, expected an object
            ` `                                      | the document is empty
            {"features":[                            | start marker at line 1
            {"features":[NaN]}                       | Non-standard token 'NaN' (line 1
            {"features":[] // none                   | comment? (line 1
            """)
    void catalogErrorNamesTheKeyAndTheExpectedValue(String json, String cause) {
        assertThatThrownBy(() -> Catalog.parse(json.getBytes(UTF_8))).hasMessageContaining(cause);
    }

    @Test
    void errorsOfMutatedCatalogsNameNoJavaIdentifier() {
        String catalog = """
                {"features":[{"name":"age","scope":"user","type":"int8","dimension":2,"nullable":true}],
                 "cold_start":[{"scope":"user","values":{"age":[1,2]}}],"implicit_groups":{"user":"default"}}""";
        List<String> tokens =
                Splitter.onPattern("(?<=[\\[\\]{}:,])|(?=[\\[\\]{}:,])").splitToList(catalog);
        List<String> replacements = new ArrayList<>(tokens);
        replacements.addAll(
                List.of("", "null", "[]", "{}", "1.5", "+1", "01", "-", "NaN", "'a'", "/*", "\"", "\"\"", "\036"));
        replacements.addAll(List.of("9".repeat(30), "9".repeat(2000), "[".repeat(2000)));
        List<String> messages = new ArrayList<>();
        for (int index = 0; index < tokens.size(); index++) {
            String prefix = String.join("", tokens.subList(0, index));
            String suffix = String.join("", tokens.subList(index + 1, tokens.size()));
            for (String replacement : replacements) {
                for (String json : List.of(prefix + replacement, prefix + replacement + suffix)) {
                    try {
                        Catalog.parse(json.getBytes(UTF_8));
                    } catch (TrimfanException e) {
                        messages.add(e.getMessage());
                    }
                }
            }
        }

        Pattern javaIdentifier = Pattern.compile("`|java\\.|io\\.trimfan|jackson|Feature|Exception|[A-Z]{3}_[A-Z]{3}");
        assertThat(messages)
                .hasSizeGreaterThan(1000)
                .filteredOn(javaIdentifier.asPredicate())
                .isEmpty();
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
