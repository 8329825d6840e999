package io.trimfan.stream.wire;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;

/**
 * What a node tells the active publisher about a table that it is loading.
 *
 * @param tableId is equal for tables that can be copied from each other
 * @param weight grows with the table's size
 * @param relayAddress where other nodes can load the part that this one has
 * @param source the address that it loads from, or an empty string
 * @param isSourceDown whether {@code source} refuses its connections or closes them
 * @param loadedFraction the share of the ordinals that it has
 * @param publishers the addresses of the publishers that it could load from, of which there is at least one
 */
public record LoadReport(
        String tableId,
        int weight,
        String relayAddress,
        String source,
        boolean isSourceDown,
        double loadedFraction,
        List<String> publishers) {
    public LoadReport {
        publishers = List.copyOf(publishers);
        checkArgument(!publishers.isEmpty(), "publishers is empty, expected at least one address");
    }
}
