package io.trimfan.registry.admin;

/** Identifies one artifact. */
public record ModelVersion(String model, String version) {
    @Override
    public String toString() {
        return model + "@" + version;
    }
}
