package io.trimfan.launcher;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLParser;
import io.trimfan.core.Json;
import io.trimfan.core.JsonErrors;
import io.trimfan.core.TrimfanException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** Reads and writes YAML files with the conventions of {@link Json}. */
public final class YamlFiles {
    private static final YAMLMapper MAPPER = YAMLMapper.builder()
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            // Keeps the value of "trimming: on" a string.
            .enable(YAMLParser.Feature.PARSE_BOOLEAN_LIKE_WORDS_AS_STRINGS)
            .disable(YAMLGenerator.Feature.WRITE_DOC_START_MARKER, YAMLGenerator.Feature.SPLIT_LINES)
            .build();

    private YamlFiles() {}

    public static <T> T read(Path file, Class<T> type) {
        try {
            JsonNode tree = MAPPER.readTree(Files.readAllBytes(file));
            if (tree.isNull() || tree.isMissingNode()) {
                throw TrimfanException.invalidArgument("%s is empty", file);
            }
            return Json.MAPPER.treeToValue(tree, type);
        } catch (JsonMappingException e) {
            throw TrimfanException.invalidArgument("%s is invalid: %s", file, JsonErrors.describeCause(e));
        } catch (JsonProcessingException e) {
            throw TrimfanException.invalidArgument("%s is not valid YAML: %s", file, JsonErrors.describeCause(e));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Replaces {@code file} atomically. Only its owner can read it, since a URI in it may hold a password. */
    static void write(Path file, Object value) {
        try {
            Path temporaryFile = Files.createTempFile(file.toAbsolutePath().getParent(), ".", ".tmp");
            Files.write(
                    temporaryFile, MAPPER.writeValueAsBytes(Json.MAPPER.valueToTree(value)), StandardOpenOption.SYNC);
            Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
