package io.trimfan.leaf;

import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Scope;
import io.trimfan.leaf.table.TableLoader;
import io.trimfan.leaf.table.TableState;
import io.trimfan.resident.table.TableMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Lets the model managers of a moving leaf's two partitions share its tables. Only their common thread may call it, except for
 * {@link TableLoader#reportMissingRows} and {@link TableLoader#getState}.
 */
final class SharedTables {
    /** Covers features that are wider than those already held. */
    private static final double SIZE_MARGIN = 1.5;

    /** Nearer to its limit, a leaf asks the publishers to shrink the whole cluster's resident set. */
    private static final double USABLE_FRACTION = 0.9;

    private final TableLoader loader;
    private final TableMemory memory;
    private final Runnable shortageListener;

    /** Oldest first. */
    private final List<Share> shares = new CopyOnWriteArrayList<>();

    /** {@code shortageListener} is called when a newer share waits for the memory of an older one. */
    SharedTables(TableLoader loader, TableMemory memory, Runnable shortageListener) {
        this.loader = loader;
        this.memory = memory;
        this.shortageListener = shortageListener;
        loader.setListener(() -> shares.forEach(share -> share.listener.run()));
    }

    Share openShare() {
        shares.add(new Share());
        return shares.getLast();
    }

    private void updateLoader() {
        List<Signature> signatures = new ArrayList<>();
        List<Signature> held =
                shares.stream().flatMap(share -> share.granted.stream()).toList();
        for (Share share : shares) {
            if (share.equals(shares.getFirst()) || hasRoom(held, share.requested)) {
                share.granted = share.requested;
            } else {
                shortageListener.run();
            }
            signatures.addAll(share.granted);
        }
        loader.retainSignatures(
                signatures.stream().distinct().toList(), shares.stream().anyMatch(share -> share.isServing));
    }

    /** Assumes that the tables' size is proportional to their number of features. */
    private boolean hasRoom(List<Signature> held, List<Signature> requested) {
        long addedCount = countCandidateFeatures(requested.stream()
                .filter(signature -> !held.contains(signature))
                .toList());
        double addedBytes =
                SIZE_MARGIN * memory.getUsedBytes() * addedCount / Math.max(1, countCandidateFeatures(held));
        return addedBytes == 0 || memory.getUsedBytes() + addedBytes <= USABLE_FRACTION * memory.getLimitBytes();
    }

    private static long countCandidateFeatures(List<Signature> signatures) {
        return signatures.stream()
                .flatMap(signature -> signature.getFeatures().stream())
                .filter(feature -> feature.scope() == Scope.CANDIDATE)
                .distinct()
                .count();
    }

    /** One manager's part of the tables. */
    final class Share implements TableLoader {
        private List<Signature> requested = List.of();
        private List<Signature> granted = List.of();
        private boolean isServing;
        private volatile Runnable listener = () -> {};

        @Override
        public void retainSignatures(List<Signature> signatures, boolean hasActiveVersion) {
            requested = signatures;
            isServing = hasActiveVersion;
            updateLoader();
        }

        @Override
        public void reportMissingRows() {
            loader.reportMissingRows();
        }

        @Override
        public TableState getState() {
            return loader.getState();
        }

        @Override
        public void setListener(Runnable stateListener) {
            listener = stateListener;
        }

        /** Releases the rows. Later requests have no effect. */
        void close() {
            shares.remove(this);
            updateLoader();
            shares.forEach(share -> share.listener.run());
        }
    }
}
