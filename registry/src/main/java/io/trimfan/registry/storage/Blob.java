package io.trimfan.registry.storage;

/** A reference to an immutable value in the {@link BlobStore}. {@code sha256} covers the uncompressed content. */
public record Blob(String id, int chunkCount, String sha256) {}
