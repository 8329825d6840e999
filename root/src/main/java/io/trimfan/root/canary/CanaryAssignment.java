package io.trimfan.root.canary;

import io.trimfan.core.deployment.Canary;
import org.jspecify.annotations.Nullable;

/** One request's part in one model's canary, which all of the model's partitions share. */
public final class CanaryAssignment {
    private final Canary canary;
    private final boolean includesUser;

    CanaryAssignment(Canary canary, long userHash) {
        this.canary = canary;
        includesUser = canary.includesUser(userHash);
    }

    /** Returns the version whose scores the user should get, or null for each leaf's active version. */
    public @Nullable String getUserVersion() {
        return includesUser && canary.mode() == Canary.Mode.USERS ? canary.version() : null;
    }
}
