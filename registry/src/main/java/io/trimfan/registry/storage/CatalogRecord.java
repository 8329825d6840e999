package io.trimfan.registry.storage;

import java.util.List;

/** Refers to the catalog's JSON, which may exceed one znode, and names the features that models may no longer read. */
public record CatalogRecord(Blob content, List<String> retiredFeatures) {}
