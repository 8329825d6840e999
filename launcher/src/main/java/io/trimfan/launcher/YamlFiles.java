package io.trimfan.launcher;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLParser;
import com.google.common.base.Strings;
import io.trimfan.core.Json;
import io.trimfan.core.JsonErrors;
import io.trimfan.core.TrimfanException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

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
        return read(file, type, _ -> false);
    }

    /** Like {@link #read}, but a value is its text in the file, such as {@code 1.10} or {@code 010}, except for {@code numericKeys}. */
    public static ObjectNode readAsText(Path file, Set<String> numericKeys) {
        return read(file, ObjectNode.class, key -> !numericKeys.contains(key));
    }

    private static <T> T read(Path file, Class<T> type, Predicate<String> keepsText) {
        try (YAMLParser parser = MAPPER.getFactory().createParser(Files.readAllBytes(file));
                TokenBuffer tokens = new TokenBuffer(MAPPER, false)) {
            while (parser.nextToken() != null) {
                if (parser.isCurrentAlias()) {
                    throw TrimfanException.invalidArgument(
                            "%s has the alias *%s, expected its value", file, parser.getText());
                }
                if ((parser.currentToken().isNumeric() || parser.currentToken().isBoolean())
                        && keepsText.test(Strings.nullToEmpty(parser.currentName()))) {
                    tokens.writeString(parser.getText());
                } else {
                    tokens.copyCurrentEvent(parser);
                }
            }
            List<JsonNode> documents = MAPPER.readValues(tokens.asParser(), JsonNode.class).readAll().stream()
                    .filter(tree -> !tree.isNull() && !tree.equals(TextNode.valueOf("")))
                    .toList();
            if (documents.size() != 1) {
                throw TrimfanException.invalidArgument(
                        "%s %s", file, documents.isEmpty() ? "is empty" : "has more than one YAML document");
            }
            return Json.MAPPER.treeToValue(documents.getFirst(), type);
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
            try (FileChannel directory = FileChannel.open(temporaryFile.getParent())) {
                directory.force(true);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
