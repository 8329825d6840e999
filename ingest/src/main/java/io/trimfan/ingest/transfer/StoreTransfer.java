package io.trimfan.ingest.transfer;

import static io.trimfan.store.backend.StoreFutures.awaitResult;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.catalog.FeatureGroup;
import io.trimfan.core.change.ChangeBatch;
import io.trimfan.core.change.ChangeRule;
import io.trimfan.core.change.EntityChange;
import io.trimfan.core.change.StoredEntity;
import io.trimfan.core.feature.Scope;
import io.trimfan.core.row.GroupLayout;
import io.trimfan.core.row.RowFormat;
import io.trimfan.node.Credentials;
import io.trimfan.store.FeatureStore;
import io.trimfan.store.backend.CommitTracker;
import io.trimfan.store.backend.StoreScan;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Supplier;

/** Moves every entity with its revision, event times and expiry, and verifies the result. All methods block. */
public final class StoreTransfer {
    private static final int MAX_PENDING_PAGES = 12;

    /** Well below the limit of the target's queue. A larger entity is sent alone. */
    private static final long MAX_PENDING_BYTES = 64 << 20;

    /** Covers the difference between the clocks of this machine and of the stores. */
    private static final Duration HORIZON_MARGIN = Duration.ofMinutes(1);

    private StoreTransfer() {}

    /** Saves a store, which may be taking writes, in a new or empty directory. */
    public static EntityCounts createBackup(String uri, Path directory, Credentials credentials) {
        try (StoreScan scan = SourceScan.open(List.of(uri), credentials)) {
            return new BackupDirectory(directory).writeBackup(scan, written -> computeDigest(written, 0));
        } catch (IOException | UncheckedIOException e) {
            throw new TrimfanException(Code.UNAVAILABLE, e, "cannot write the backup %s: %s", directory, e);
        }
    }

    /** Fills an empty store from a backup. It writes nothing unless the whole backup is intact and fits {@code catalog}. */
    public static EntityCounts restoreBackup(Path directory, Catalog catalog, String uri, Credentials credentials) {
        BackupDirectory backup = new BackupDirectory(directory);
        try {
            backup.verifyBackup();
            try (StoreScan scan = backup.openScan()) {
                checkCatalog(scan, catalog);
            }
            return fillStore(backup::openScan, uri, credentials);
        } catch (IOException | UncheckedIOException e) {
            throw new TrimfanException(Code.DATA_LOSS, e, "cannot read the backup %s: %s", directory, e);
        }
    }

    /** Fills an empty store from others, no two of which have the same entity. Fails if they change meanwhile. */
    public static EntityCounts copyStores(
            List<String> sourceUris, Credentials sourceCredentials, String targetUri, Credentials targetCredentials) {
        return fillStore(() -> SourceScan.open(sourceUris, sourceCredentials), targetUri, targetCredentials);
    }

    static EntityCounts fillStore(Supplier<StoreScan> source, String targetUri, Credentials credentials) {
        try (FeatureStore target = FeatureStore.open(targetUri, credentials)) {
            checkEmpty(target, targetUri);
            CommitTracker tracker = target.findCommitTracker();
            boolean isNewServer = tracker != null && !tracker.hasHistory();
            long startMillis = System.currentTimeMillis();
            LongAccumulator firstExpiryMillis = new LongAccumulator(Math::min, StoredEntity.NEVER);
            EntityCounts counts;
            try (StoreScan scan = source.get()) {
                target.setImporting(true);
                counts = importEntities(scan, target, firstExpiryMillis);
            }
            // Both stores keep expiring rows, so they are compared as they will be at a time after both scans.
            long endMillis = System.currentTimeMillis();
            long horizonMillis = endMillis + 4 * (endMillis - startMillis) + HORIZON_MARGIN.toMillis();
            long targetDigest = computeDigest(target::openScan, horizonMillis);
            // The source is read last, so that a change during the target's scan is noticed too. Its own report
            // of changes covers that last scan, but cannot tell an expiry from a write.
            try (StoreScan scan = source.get()) {
                if (computeDigest(scan, horizonMillis) != targetDigest
                        || (firstExpiryMillis.get() > horizonMillis && scan.hasStoreChanged())) {
                    throw new TrimfanException(
                            Code.FAILED_PRECONDITION,
                            "%s differs from its source, so the source changed meanwhile or another client wrote to the"
                                    + " target; stop all writers, and repeat this with a new, empty target",
                            targetUri);
                }
            }
            target.setImporting(false);
            // Until now, the server lacked rows that the registry may remember at its address.
            if (tracker != null && isNewServer) {
                tracker.startNewHistory();
            }
            return counts;
        }
    }

    /** A model could not read a group that the catalog defines differently. Groups that it lacks can be added later. */
    private static void checkCatalog(StoreScan scan, Catalog catalog) {
        // A store keeps the layouts that no row uses any more.
        Set<Long> usedLayoutIds = new HashSet<>();
        var _ = EntityCounts.drainScan(
                scan,
                page -> page.stream()
                        .filter(entity -> entity.content().hasRow())
                        .flatMapToLong(entity -> Arrays.stream(
                                RowFormat.readLayoutIds(entity.content().row())))
                        .forEach(usedLayoutIds::add));
        for (GroupLayout layout : scan.readLayouts()) {
            FeatureGroup group = layout.getGroup();
            boolean isDefined = catalog.findGroup(group.scope(), group.name()) != null
                    || group.features().stream().anyMatch(feature -> catalog.findFeature(feature.name()) != null);
            if (usedLayoutIds.contains(layout.getId())
                    && isDefined
                    && catalog.getGroups().stream().noneMatch(defined -> defined.findOmittedIndexes(group) != null)) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "the backup does not fit the cluster's catalog, which defines the features of %s group '%s'"
                                + " differently; select the backup's own cluster, or pass --ignore-catalog",
                        group.scope(),
                        group.name());
            }
        }
    }

    private static void checkEmpty(FeatureStore target, String uri) {
        try (StoreScan scan = target.openScan()) {
            if (!scan.readEntities().isEmpty()) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION,
                        "the feature store %s is not empty: it has rows or remembers deletions; use a new store",
                        uri);
            }
        }
    }

    private static EntityCounts importEntities(StoreScan scan, FeatureStore target, LongAccumulator firstExpiryMillis) {
        List<GroupLayout> layouts = scan.readLayouts();
        Queue<PendingImport> pendingImports = new ArrayDeque<>();
        EntityCounts counts = EntityCounts.drainScan(scan, page -> {
            // A page is limited by its count of entities in some stores, and in the backups of those.
            for (List<EntityChange> entities :
                    countBytes(page) > MAX_PENDING_BYTES ? Lists.partition(page, 1) : List.of(page)) {
                long byteCount = countBytes(entities);
                while (!pendingImports.isEmpty()
                        && (pendingImports.size() == MAX_PENDING_PAGES
                                || pendingImports.stream()
                                                        .mapToLong(PendingImport::byteCount)
                                                        .sum()
                                                + byteCount
                                        > MAX_PENDING_BYTES)) {
                    awaitResult(pendingImports.remove().result());
                }
                pendingImports.add(new PendingImport(target.importEntities(layouts, entities), byteCount));
            }
            page.forEach(entity -> firstExpiryMillis.accumulate(entity.content().getExpiryMillis()));
        });
        pendingImports.forEach(pending -> awaitResult(pending.result()));
        return counts;
    }

    private record PendingImport(CompletableFuture<?> result, long byteCount) {}

    private static long countBytes(List<EntityChange> entities) {
        return entities.stream().mapToLong(ChangeBatch::getEncodedSize).sum();
    }

    private static long computeDigest(Supplier<StoreScan> store, long timeMillis) {
        try (StoreScan scan = store.get()) {
            return computeDigest(scan, timeMillis);
        }
    }

    /** Decodes every entity, and returns a hash, independent of their order, of what remains at {@code timeMillis}. */
    @CanIgnoreReturnValue
    private static long computeDigest(StoreScan scan, long timeMillis) {
        // A scan without a snapshot may return the rows of a group that is newer than its first layouts.
        Map<Long, GroupLayout> layoutsById = new HashMap<>();
        ChangeRule rule = new ChangeRule(layoutId -> {
            if (!layoutsById.containsKey(layoutId)) {
                scan.readLayouts().forEach(layout -> layoutsById.put(layout.getId(), layout));
            }
            return layoutsById.get(layoutId);
        });
        long digest = 0;
        for (List<EntityChange> page = scan.readEntities(); !page.isEmpty(); page = scan.readEntities()) {
            digest += page.stream()
                    .mapToLong(entity -> hashEntity(entity, rule, timeMillis))
                    .sum();
        }
        return digest;
    }

    private static long hashEntity(EntityChange entity, ChangeRule rule, long timeMillis) {
        try {
            StoredEntity remainder = rule.computeRemainder(entity.content(), timeMillis);
            return remainder.isAbsent()
                    ? 0
                    : Hashing.murmur3_128()
                            .newHasher()
                            .putBoolean(entity.scope() == Scope.USER)
                            .putLong(entity.id())
                            .putBytes(remainder.encode())
                            .hash()
                            .asLong();
        } catch (TrimfanException e) {
            throw new TrimfanException(e.getCode(), e, "%s id=%d: %s", entity.scope(), entity.id(), e.getMessage());
        }
    }
}
