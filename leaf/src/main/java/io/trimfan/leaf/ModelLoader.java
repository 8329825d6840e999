package io.trimfan.leaf;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.deployment.ModelVersion;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Fetches, imports and warms up a model version, off the serving threads. */
public interface ModelLoader {
    CompletableFuture<LoadedModel> loadModel(ModelVersion name);

    /** Also passes the version's signature to {@code signatureListener}, on any thread, if it is known long before the result. */
    default CompletableFuture<LoadedModel> loadModel(ModelVersion name, Consumer<Signature> signatureListener) {
        return loadModel(name);
    }
}
