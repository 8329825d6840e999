package io.trimfan.registry.admin;

import io.trimfan.core.deployment.ModelVersion;
import io.trimfan.registry.storage.RecordReader;

/** A precondition for putting a version into use. It runs in the change's transaction, again on each retry. */
public interface VersionCheck {
    VersionCheck NONE = (_, _) -> {};

    /** Throws to refuse {@code version}. {@code reader} shows the registry before the change. */
    void checkVersion(RecordReader reader, ModelVersion version);
}
