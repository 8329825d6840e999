package io.trimfan.model.vector;

import com.google.common.math.IntMath;
import io.trimfan.core.Prefetch;
import java.util.Arrays;

/**
 * Linked lists of the nodes that rows have reached, each node with its row set. All nodes are from one group of
 * {@link ScanTrees}, and each is added at most once.
 */
final class NodeLists {
    static final int END = -1;

    private final NodeTable nodes;
    private final int[] heads = new int[ScanTrees.LIST_COUNT];

    // Per node: the next node, then the row set. A group's nodes are consecutive, so their low bits identify them.
    private final int[] links;

    NodeLists(NodeTable nodes, int maxNodeCount) {
        this.nodes = nodes;
        links = new int[IntMath.ceilingPowerOfTwo(maxNodeCount * NodeTable.WORDS_PER_NODE)];
        Arrays.fill(heads, END);
    }

    /** Adds {@code node} to the list that its tag names if {@code condition} is 1, and not if it is 0. Branch-free. */
    void addNode(int node, int rowSet, int condition) {
        int list = ScanTrees.getList(nodes.getTag(node));
        int head = heads[list];
        links[node & (links.length - 1)] = head;
        links[(node + 1) & (links.length - 1)] = rowSet;
        heads[list] = head + (node - head) * condition;
    }

    /** Empties a list and returns its first node. Its nodes stay linked to each other. */
    int detachList(int list) {
        int head = heads[list];
        heads[list] = END;
        return head;
    }

    void prefetchLinks() {
        Prefetch.loadArray(links);
    }

    int getNext(int node) {
        return links[node & (links.length - 1)];
    }

    int getRowSet(int node) {
        return links[(node + 1) & (links.length - 1)];
    }
}
