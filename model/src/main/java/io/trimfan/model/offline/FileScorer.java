package io.trimfan.model.offline;

import com.google.common.primitives.Floats;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Feature;
import io.trimfan.model.Model;
import io.trimfan.model.ReferenceScorer;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Runs the reference scorer over a file of {@link InputRows}. */
public final class FileScorer {
    private FileScorer() {}

    /** Returns each row's outputs, row by row. A row that a cluster would list as unscored has a non-finite score. */
    public static float[] scoreFile(Model model, Catalog catalog, Path rowsFile) throws IOException {
        return scoreContent(model, catalog, rowsFile, Files.newInputStream(rowsFile));
    }

    static float[] scoreContent(Model model, Catalog catalog, Path rowsFile, InputStream content) throws IOException {
        Signature signature = model.getSignature();
        List<String> featureNames =
                signature.getFeatures().stream().map(Feature::name).toList();
        List<Float> scores = new ArrayList<>();
        float[] unscored = new float[model.getOutputNames().size()];
        Arrays.fill(unscored, Float.NaN);
        InputRows.forEachRow(rowsFile, content, catalog, signature, row -> {
            boolean isComplete = row.keySet().containsAll(featureNames);
            scores.addAll(Floats.asList(isComplete ? ReferenceScorer.scoreOutputs(model, row) : unscored));
        });
        return Floats.toArray(scores);
    }
}
