package io.trimfan.core.deployment;

/** The name of one immutable artifact. */
public record ModelVersion(String model, String version) {
    @Override
    public String toString() {
        return model + "@" + version;
    }
}
