package io.trimfan.root.api.call;

import io.trimfan.core.feature.Scope;
import io.trimfan.store.EntityEvent;
import java.util.List;

/** A decoded write, update or deletion request. */
public record EventBatch(Scope scope, List<? extends EntityEvent> events) {}
