package io.trimfan.ingest;

import static io.trimfan.core.TrimfanException.invalidArgument;
import static io.trimfan.ingest.LoadSchema.ID_SLOT;

import io.trimfan.core.TrimfanException;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.feature.ValueType;
import io.trimfan.ingest.file.ColumnResolver;
import io.trimfan.ingest.file.FeatureFileReader;
import io.trimfan.ingest.file.FeatureFileReader.Chunk;
import io.trimfan.ingest.file.FeatureFiles;
import io.trimfan.ingest.file.InputFile;
import io.trimfan.ingest.file.ReadOptions;
import io.trimfan.ingest.file.RowError;
import io.trimfan.ingest.file.RowSink;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Drafts feature definitions from every row of some files. */
public final class CatalogInferrer {
    /** Features in column order, and notes on the columns that need the user's attention. */
    public record Draft(List<Feature> features, List<String> notes) {}

    private CatalogInferrer() {}

    public static Draft inferFeatures(List<Path> paths, ReadOptions options, Scope scope, String group)
            throws IOException {
        Profiler profiler = new Profiler(options);
        for (InputFile file : FeatureFiles.listFiles(paths, /* isOrdered= */ false)) {
            profiler.profileFile(file.path());
        }
        if (profiler.rowCount == 0) {
            throw invalidArgument("there are no rows in %s", paths);
        }
        List<Feature> features = new ArrayList<>();
        List<String> notes = new ArrayList<>();
        for (ColumnProfile column : profiler.columns.subList(ID_SLOT + 1, profiler.columns.size())) {
            try {
                features.add(column.toFeature(scope, group, profiler.rowCount));
                String ambiguity = column.findTypeAmbiguity();
                if (ambiguity != null) {
                    notes.add("column '%s' %s".formatted(column.getName(), ambiguity));
                }
            } catch (TrimfanException e) {
                notes.add("column '%s' is omitted: %s".formatted(column.getName(), e.getMessage()));
            }
        }
        if (!profiler.hasIdColumn && scope.isStored()) {
            notes.add("there is no column '%s'; name the entity IDs with --id-column".formatted(options.idColumn()));
        } else if (scope.isStored() && !profiler.columns.get(ID_SLOT).hasIntegerInEveryRow(profiler.rowCount)) {
            notes.add("column '%s' is not an integer in every row; remove rows such as totals, which affect the draft"
                    .formatted(options.idColumn()));
        }
        return new Draft(features, notes);
    }

    /** Gives each column a slot when it first appears. */
    private static final class Profiler implements ColumnResolver, RowSink {
        private static final int MAX_COLUMN_COUNT = 100_000;
        private static final Pattern ZERO_PADDED_INTEGER = Pattern.compile("0\\d+");

        private final ReadOptions options;
        private final Map<String, Integer> slotsByName = new HashMap<>();
        private final List<ColumnProfile> columns = new ArrayList<>();
        private final List<RowError> errors = new ArrayList<>();
        private boolean hasIdColumn;
        private long rowCount;

        Profiler(ReadOptions options) {
            this.options = options;
            columns.add(new ColumnProfile(options.idColumn()));
        }

        void profileFile(Path file) {
            try (FeatureFileReader reader = FeatureFiles.openFile(file, options, this)) {
                Map<Integer, ValueType> declaredTypes = reader.getDeclaredTypes();
                for (int slot = 0; slot < columns.size(); slot++) {
                    columns.get(slot).startFile(declaredTypes.get(slot));
                }
                for (Chunk chunk = reader.readChunk(); chunk != null && errors.isEmpty(); chunk = reader.readChunk()) {
                    chunk.decodeRows(this);
                }
            } catch (IOException | RuntimeException e) {
                throw FeatureFiles.createReadError(file, e);
            }
            if (!errors.isEmpty()) {
                throw invalidArgument("%s", errors.getFirst());
            }
        }

        @Override
        public int[] resolveHeader(List<String> names) {
            Set<String> distinctNames = new HashSet<>();
            for (String name : names) {
                if (!name.isEmpty() && !distinctNames.add(name)) {
                    throw invalidArgument("two columns have the name '%s'", name);
                }
            }
            return names.stream().mapToInt(this::resolveKey).toArray();
        }

        @Override
        public int resolveKey(String name) {
            return slotsByName.computeIfAbsent(name, this::addColumn);
        }

        @Override
        public int resolveOptionalColumn(String name) {
            return resolveKey(name);
        }

        private int addColumn(String name) {
            if (options.isIdColumn(name)) {
                hasIdColumn = true;
                return ID_SLOT;
            }
            if (name.isEmpty()) {
                return IGNORED;
            }
            if (columns.size() > MAX_COLUMN_COUNT) {
                throw invalidArgument("there are more than %d distinct columns", MAX_COLUMN_COUNT);
            }
            columns.add(new ColumnProfile(name));
            return columns.size() - 1;
        }

        @Override
        public boolean isString(int slot) {
            return false;
        }

        @Override
        public boolean infersTypes() {
            return true;
        }

        @Override
        public void rejectColumnType(int slot, String typeName) {
            columns.get(slot).reportProblem("it has type " + typeName);
        }

        @Override
        public boolean isNullable(int slot) {
            return true;
        }

        @Override
        public void setNull(int slot) {
            // A null counts like an omitted key: the column has fewer values than the file has rows.
        }

        @Override
        public void setLong(int slot, long value) {
            columns.get(slot).countScalar();
            columns.get(slot).observeLong(value);
        }

        @Override
        public void setDouble(int slot, double value) {
            if (!Double.isNaN(value)) {
                columns.get(slot).countScalar();
                columns.get(slot).observeDouble(value);
            }
        }

        @Override
        public void checkPrecision(int slot, double value, ValueType sourceType) {
            // A floating-point column is never drafted as an integer feature.
        }

        @Override
        public void setText(int slot, String text) {
            if (!text.equalsIgnoreCase("NaN")) {
                columns.get(slot).countScalar();
                columns.get(slot).observeText(text);
            }
        }

        @Override
        public void setString(int slot, String text) {
            // An integer would lose the leading zeros of a postal code.
            if (slot != ID_SLOT && ZERO_PADDED_INTEGER.matcher(text).matches()) {
                columns.get(slot).countScalar();
                columns.get(slot).observeString(text);
            } else {
                setText(slot, text);
            }
        }

        @Override
        public void setLongs(int slot, long[] values) {
            columns.get(slot).countArray(values.length);
            Arrays.stream(values).forEach(columns.get(slot)::observeLong);
        }

        @Override
        public void setDoubles(int slot, double[] values) {
            columns.get(slot).countArray(values.length);
            Arrays.stream(values).forEach(columns.get(slot)::observeDouble);
        }

        @Override
        public void setTexts(int slot, String[] texts) {
            columns.get(slot).countArray(texts.length);
            Arrays.stream(texts).forEach(columns.get(slot)::observeText);
        }

        @Override
        public void rejectNullElement(int slot, String name) {
            columns.get(slot).reportProblem("it has an array with a null element");
        }

        @Override
        public void finishRow() {
            rowCount++;
        }

        @Override
        public void rejectRow(RowError error) {
            errors.add(error);
        }
    }
}
