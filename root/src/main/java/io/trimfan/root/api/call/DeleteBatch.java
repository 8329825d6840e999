package io.trimfan.root.api.call;

import io.trimfan.core.catalog.Scope;

/** A decoded DeleteEntities request. */
@SuppressWarnings("ArrayRecordComponent") // The feature store takes an array.
public record DeleteBatch(Scope scope, long[] ids) {}
