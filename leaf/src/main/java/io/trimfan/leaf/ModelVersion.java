package io.trimfan.leaf;

/** The name of one immutable artifact. */
public record ModelVersion(String model, String version) {
    @Override
    public String toString() {
        return "model '%s' version '%s'".formatted(model, version);
    }
}
