package io.trimfan.core.deployment;

import io.trimfan.core.catalog.Signature;

/** A model file as published, with the signature that was derived from it. {@code content} must not be modified. */
@SuppressWarnings("ArrayRecordComponent") // Artifacts are large, and are never compared or used as keys.
public record ModelArtifact(String model, String version, byte[] content, Signature signature) {}
