package io.trimfan.model;

import io.trimfan.core.catalog.Signature;
import java.util.List;

/** An immutable model, bound to feature definitions. */
public sealed interface Model permits LinearModel, TreeEnsemble, MultiClassEnsemble, Network {
    int MAX_OUTPUT_COUNT = 256;

    /** Returns exactly the features that can reach an output. */
    Signature getSignature();

    /** Returns the names of a candidate's scores, in order. The name of an only output appears in no response. */
    default List<String> getOutputNames() {
        return List.of("score");
    }

    /** Returns the name of the function that turns raw scores into predictions. */
    String getLinkName();

    /** Returns the model whose predictions are this model's raw scores. */
    Model withoutLink();
}
