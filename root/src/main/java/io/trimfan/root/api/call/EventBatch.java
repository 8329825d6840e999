package io.trimfan.root.api.call;

import io.trimfan.core.catalog.Scope;
import java.util.List;
import io.trimfan.store.EntityEvent;

/** A decoded write, update or deletion request. */
public record EventBatch(Scope scope, List<? extends EntityEvent> events) {}
