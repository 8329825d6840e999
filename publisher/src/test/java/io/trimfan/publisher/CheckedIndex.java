package io.trimfan.publisher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import io.trimfan.publisher.SimulatedNetwork.Node;
import io.trimfan.resident.IndexBlock;
import io.trimfan.resident.KeyVisitor;
import io.trimfan.stream.IndexListener;
import io.trimfan.transport.StreamPosition;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** A root's index, which checks every proof and expiry time against the store's history. */
final class CheckedIndex implements IndexListener {
    record Entry(int ordinal, long id, long revision, long expiryNanos) {}

    final Node node;
    final Map<Long, Entry> entryById = new HashMap<>();
    int ordinalCount;
    long entryCount;
    long batchCount;
    long visitedKeyCount;

    /** By the network's clock. */
    long[] provenNanos = {};

    /** The greatest age of a proof at the time when the next replaced it. */
    long maxProofAgeNanos;

    private final SimulatedStore store;
    private final Map<Integer, Entry> entryByOrdinal = new HashMap<>();

    CheckedIndex(Node node, SimulatedStore store) {
        this.node = node;
        this.store = store;
    }

    long getProofAgeNanos() {
        long nowNanos = node.getNanoTime() - node.clockOffsetNanos;
        return nowNanos - Arrays.stream(provenNanos).min().orElse(nowNanos);
    }

    @Override
    public void onOrdinalCount(int count) {
        assertThat(count).isGreaterThan(ordinalCount);
        ordinalCount = count;
    }

    @Override
    public void onEntries(IndexBlock block, int lastBatch) {
        for (int index = 0; index < block.ordinals().length; index++) {
            entryCount++;
            int ordinal = block.ordinals()[index];
            assertThat(ordinal).isLessThan(ordinalCount);
            Entry replaced = entryByOrdinal.remove(ordinal);
            if (replaced != null) {
                entryById.remove(replaced.id, replaced);
            }
            if (block.shapes()[index] != null) {
                Entry entry =
                        new Entry(ordinal, block.ids()[index], block.revisions()[index], block.expiryNanos()[index]);
                SimulatedStore.Version version = store.versionByRevision.get(entry.revision);
                assertThat(version.id()).isEqualTo(entry.id);
                assertThat(block.shapes()[index].layouts())
                        .isEqualTo(version.row().getLayouts());
                assertThat(block.sizes()[index]).isEqualTo(version.row().getByteSize());
                assertThat(entry.expiryNanos)
                        .isLessThanOrEqualTo(
                                version.expiryNanos() == SimulatedStore.NEVER
                                        ? IndexBlock.NEVER
                                        : version.expiryNanos() + node.clockOffsetNanos);
                entryByOrdinal.put(ordinal, entry);
                entryById.put(entry.id, entry);
            }
        }
    }

    @Override
    public void visitKeys(int fromOrdinal, int toOrdinal, KeyVisitor visitor) {
        for (int ordinal = fromOrdinal; ordinal < toOrdinal; ordinal++) {
            Entry entry = entryByOrdinal.get(ordinal);
            if (entry != null && entry.equals(entryById.get(entry.id))) {
                visitedKeyCount++;
                visitor.visitKey(ordinal, entry.id, entry.revision);
            }
        }
    }

    @Override
    public void onBatchEnd(long[] nanos, StreamPosition position) {
        batchCount++;
        maxProofAgeNanos = Math.max(maxProofAgeNanos, getProofAgeNanos());
        assertThat(nanos).hasSize(SimulatedStore.SHARD_COUNT);
        assertThat(Arrays.stream(nanos).max().orElseThrow()).isLessThanOrEqualTo(node.getNanoTime());
        provenNanos =
                Arrays.stream(nanos).map(time -> time - node.clockOffsetNanos).toArray();
        for (Entry entry : entryById.values()) {
            long excessNanos = provenNanos[store.computeShard(entry.id)] - store.getReplacementNanos(entry.revision);
            if (excessNanos > 0 && store.getReplacementNanos(entry.revision) != SimulatedStore.NEVER) {
                fail("%s is proven for %d ns after it was replaced", entry, excessNanos);
            }
        }
    }
}
