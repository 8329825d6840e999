package io.trimfan.registry.storage;

import io.trimfan.core.deployment.ImportOptions;

/**
 * How a version's scores were confirmed. It is stored beside the manifest, which leaves parse strictly, because it does
 * not affect scores. A version from release 0.1 has none until it is verified.
 *
 * @param verifiedRowCount 0 if the version was published without verification
 * @param decisions the options that the user or verification selected, including those that equal the default
 */
public record VerificationRecord(String model, String version, int verifiedRowCount, ImportOptions decisions) {}
