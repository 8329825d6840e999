package io.trimfan.core.canary;

import java.util.List;

/** The observations of both versions, over the same period. Not thread-safe. */
public record Samples(Sample stable, Sample canary) {
    public static Samples createEmpty() {
        return new Samples(Sample.createEmpty(), Sample.createEmpty());
    }

    /** Returns the sum of {@code parts}, which shares no state with them. */
    public static Samples merge(List<Samples> parts) {
        Samples total = createEmpty();
        parts.forEach(part -> total.addSamples(part, 1));
        return total;
    }

    Samples copyWithout(Samples part) {
        Samples rest = merge(List.of(this));
        rest.addSamples(part, -1);
        return rest;
    }

    private void addSamples(Samples other, int sign) {
        stable.addSample(other.stable, sign);
        canary.addSample(other.canary, sign);
    }
}
