package io.trimfan.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class WorkloadTest {
    private static final Path DIRECTORY = Path.of("../workloads");

    static List<Path> listWorkloads() throws IOException {
        try (Stream<Path> files = Files.list(DIRECTORY)) {
            return files.filter(file -> file.toString().endsWith(".json")).toList();
        }
    }

    @ParameterizedTest
    @MethodSource("listWorkloads")
    void shippedWorkloadSurvivesSerialization(Path file) {
        Workload workload = Workload.read(file);
        assertThat(Workload.parse(Json.toBytes(workload))).isEqualTo(workload);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "seed": 3,           | "seed": 3, "sead": 4,    | sead
            "seed": 3,           | ''                       | seed
            "delay_ms": 150      | "delay_ms": 1, "dely": 1 | dely
            "model": 7           | "model": 14              | model=14, expected 0 to 13
            "partition": 11      | "partition": 40          | partition=40
            "min": 900           | "min": 901               | max=900, expected at least 901
            "from": "root",      | ''                       | from
            "action": "pause"    | "action": "freeze"       | freeze
            "deadline_ms": 120,  | "deadline_ms": 120, "new_candidates": {"per_second": 1, "ttl_s": 1, "request_fraction": 1}, | has new_features
            """)
    void invalidWorkloadNamesTheCause(String original, String replacement, String expectedMessage) throws IOException {
        String json = Files.readString(DIRECTORY.resolve("faults.json")).replace(original, replacement);
        assertThatThrownBy(() -> Workload.parse(json.getBytes(UTF_8)))
                .isInstanceOf(TrimfanException.class)
                .hasMessageContaining(expectedMessage);
    }
}
