package io.trimfan.root.scoring;

import io.trimfan.core.canary.CanaryReport;
import io.trimfan.core.catalog.Catalog;
import io.trimfan.core.deployment.Topology;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What the client API needs from a root. Thread-safe; no method blocks. */
public interface ScoringService {
    /** Returns null under overload. The request's deadline runs from this call. */
    @Nullable
    Permit tryAdmit();

    /** Like {@link #tryAdmit()}, for a request that had waited {@code socketWaitNanos} before the root read it. */
    default @Nullable Permit tryAdmit(long socketWaitNanos) {
        Permit permit = tryAdmit();
        if (permit != null) {
            permit.recordSocketWait(socketWaitNanos);
        }
        return permit;
    }

    /**
     * Scores {@code query} and takes ownership of {@code permit}. The future completes before the deadline, and fails
     * with a {@link io.trimfan.core.TrimfanException} if the query names an unknown partition or model, or exceeds a limit.
     */
    CompletableFuture<ScoreResult> score(ScoreQuery query, Permit permit);

    /** Looks a feature up in the catalog, and then in the signatures that leaves have announced. */
    @Nullable
    Feature findFeature(String name);

    Catalog getCatalog();

    Topology getTopology();

    /** Whether the registry is connected, so that a feature missing from the catalog does not exist. */
    boolean isCatalogCurrent();

    /** Whether the catalog was current a few seconds ago, which bounds the age of its default TTLs. */
    boolean isCatalogRecent();

    /** Drops cached rows after a write or deletion through this root. */
    void invalidateRows(Scope scope, long[] entityIds);

    /** Returns the IDs of up to {@code maxCount} cached candidates, most recently used first. Too slow for an event loop. */
    long[] listRecentCandidateIds(int maxCount);

    boolean isReady();

    RootStatus getStatus();

    /** Returns what this root has observed of each running canary. */
    List<CanaryReport> getCanaryReports();
}
