package io.trimfan.store.feed;

import io.trimfan.core.change.RowTransition;
import io.trimfan.core.feature.Scope;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Withholds a feed's proofs while {@code isOpen} is false. It passes every change on, so that later proofs hold. */
public record GatedListener(ChangeListener target, BooleanSupplier isOpen) implements ChangeListener {
    @Override
    public void onChanges(Scope scope, long[] ids) {
        target.onChanges(scope, ids);
    }

    @Override
    public void onTransitions(Scope scope, List<RowTransition> transitions) {
        target.onTransitions(scope, transitions);
    }

    @Override
    public void onProof(int shard, long fromNanos, long toNanos) {
        if (isOpen.getAsBoolean()) {
            target.onProof(shard, fromNanos, toNanos);
        }
    }
}
