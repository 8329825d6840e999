package io.trimfan.leaf;

import io.trimfan.core.deployment.ModelVersion;
import java.util.concurrent.CompletableFuture;

/** Fetches, imports and warms up a model version, off the serving threads. */
public interface ModelLoader {
    CompletableFuture<LoadedModel> loadModel(ModelVersion name);
}
