package io.trimfan.systemtest.simulation;

/** A leaf's byte counters, or their increase over a period. */
record LeafBytes(double received, double required) {
    static LeafBytes of(SimulatedCluster.Leaf leaf) {
        return new LeafBytes(
                leaf.meters().counter("trimfan.leaf.received.bytes").count(),
                leaf.meters().counter("trimfan.leaf.required.bytes").count());
    }

    LeafBytes subtract(LeafBytes earlier) {
        return new LeafBytes(received - earlier.received, required - earlier.required);
    }
}
