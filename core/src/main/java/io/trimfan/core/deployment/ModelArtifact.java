package io.trimfan.core.deployment;

import io.trimfan.core.catalog.Signature;

/**
 * A model file as published, with the options to import it with and the signature that was derived from both.
 * {@code content} must not be modified.
 */
@SuppressWarnings("ArrayRecordComponent") // Artifacts are large, and are never compared or used as keys.
public record ModelArtifact(
        String model, String version, byte[] content, Signature signature, ImportOptions importOptions) {
    public ModelArtifact(String model, String version, byte[] content, Signature signature) {
        this(model, version, content, signature, ImportOptions.DEFAULT);
    }
}
