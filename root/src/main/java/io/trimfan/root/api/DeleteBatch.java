package io.trimfan.root.api;

import io.trimfan.core.catalog.Scope;

/** A decoded DeleteEntities request. */
@SuppressWarnings("ArrayRecordComponent") // The feature store takes an array.
record DeleteBatch(Scope scope, long[] ids) {}
