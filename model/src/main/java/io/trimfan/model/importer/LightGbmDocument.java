package io.trimfan.model.importer;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.InputStreamReader;
import java.util.Iterator;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Splits a LightGBM text model into its sections. It decodes one tree at a time, to limit peak memory. */
final class LightGbmDocument {
    private static final String TREE_PREFIX = "Tree=";
    private static final String END_OF_TREES = "end of trees";
    private static final String PANDAS_PREFIX = "pandas_categorical:";
    private static final Set<String> PARAMETER_DELIMITERS = Set.of("parameters:", "end of parameters");
    private static final Pattern NATIVE_ENDING = Pattern.compile("end of (parameters|parser)\\r?\\n\\z");
    private static final int MAX_ENDING_LENGTH = 32;

    private final byte[] text;

    LightGbmDocument(byte[] text) {
        this.text = text;
    }

    LightGbmSection readHeader() {
        LightGbmSection header = new LightGbmSection();
        streamLines().takeWhile(line -> !isSectionBoundary(line)).forEach(header::addLine);
        return header;
    }

    void forEachTree(Consumer<LightGbmSection> consumer) {
        LightGbmSection tree = null;
        for (Iterator<String> lines = streamLines().iterator(); lines.hasNext(); ) {
            String line = lines.next();
            if (isSectionBoundary(line)) {
                if (tree != null) {
                    consumer.accept(tree);
                }
                if (line.equals(END_OF_TREES)) {
                    return;
                }
                tree = new LightGbmSection();
            } else if (tree != null) {
                tree.addLine(line);
            }
        }
        throw invalidArgument("LightGBM model is truncated: the line '%s' is missing", END_OF_TREES);
    }

    /** Returns the JSON array of category lists that the Python package appends, which is empty if there is none. */
    String readPandasCategories() {
        // The lists follow the parameters, so a file that ends among those may have lost them.
        if (streamLines().filter(PARAMETER_DELIMITERS::contains).count() == 1) {
            throw invalidArgument("LightGBM model is truncated: the line 'end of parameters' is missing");
        }
        return streamLines()
                .filter(line -> line.startsWith(PANDAS_PREFIX))
                .map(line -> line.substring(PANDAS_PREFIX.length()))
                .filter(json -> !json.equals("null"))
                .findFirst()
                .orElse("[]");
    }

    boolean hasPandasCategories() {
        return streamLines().anyMatch(line -> line.startsWith(PANDAS_PREFIX));
    }

    /** Whether the Python package had no data frame to take lists from, as with an array or a saved Dataset. */
    boolean hasNullPandasCategories() {
        return streamLines().anyMatch((PANDAS_PREFIX + "null")::equals);
    }

    /** Whether the file records a value for the training parameter {@code name}. */
    boolean hasParameter(String name) {
        String prefix = "[" + name + ": ";
        return streamLines().anyMatch(line -> line.startsWith(prefix) && !line.equals(prefix + "]"));
    }

    /** Whether the file ends as LightGBM's native library ends it, before the Python package appends to it. */
    boolean endsAfterParameters() {
        int start = Math.max(text.length - MAX_ENDING_LENGTH, 0);
        return NATIVE_ENDING
                .matcher(new String(text, start, text.length - start, UTF_8))
                .find();
    }

    /** Whether LightGBM's command-line program trained the model from a file. */
    boolean namesDataFile() {
        return hasParameter("data");
    }

    private static boolean isSectionBoundary(String line) {
        return line.startsWith(TREE_PREFIX) || line.equals(END_OF_TREES);
    }

    private Stream<String> streamLines() {
        return new BufferedReader(new InputStreamReader(new ByteArrayInputStream(text), UTF_8))
                .lines()
                .filter(line -> !line.isEmpty());
    }
}
