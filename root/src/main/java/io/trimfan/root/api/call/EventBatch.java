package io.trimfan.root.api.call;

import io.trimfan.core.feature.Scope;
import io.trimfan.store.EntityEvent;
import java.util.List;

/**
 * A decoded write, update or deletion request.
 *
 * @param hasDefaultTtl whether the catalog, and not the request, has given the rows an expiry
 */
public record EventBatch(Scope scope, List<? extends EntityEvent> events, boolean hasDefaultTtl) {
    public EventBatch(Scope scope, List<? extends EntityEvent> events) {
        this(scope, events, false);
    }
}
