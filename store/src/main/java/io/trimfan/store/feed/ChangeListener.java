package io.trimfan.store.feed;

import io.trimfan.core.change.RowTransition;
import io.trimfan.core.feature.Scope;
import java.util.List;

/**
 * The receiver of a change feed. Several of the store's threads call it, and it must not modify the arguments.
 *
 * <p>Times are those of {@link System#nanoTime}. A feed reports no failure: it stops sending proofs, and a later proof then
 * leaves a gap after the last.
 */
public interface ChangeListener {
    /** The entities may have been written or deleted. A fetch that starts after this call sees the change. */
    void onChanges(Scope scope, long[] ids);

    /** Replaces {@link #onChanges} in a feed that knows which groups have changed. All transitions are of {@code scope}. */
    default void onTransitions(Scope scope, List<RowTransition> transitions) {
        onChanges(
                scope,
                transitions.stream()
                        .mapToLong(transition -> transition.key().id())
                        .toArray());
    }

    /**
     * A row of {@code shard} that was current at any time from {@code fromNanos} on, and that {@link #onChanges} has not
     * named since, was still current at {@code toNanos}.
     */
    void onProof(int shard, long fromNanos, long toNanos);

    /** The store has {@linkplain io.trimfan.core.change.MoveMark moved}, so no further proof follows. Only a backend's own listener hears this. */
    default void onMoved() {}
}
