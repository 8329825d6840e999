package io.trimfan.model.vector;

import io.trimfan.core.Prefetch;
import io.trimfan.model.tree.TreeNode;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * The trees of an ensemble in one array, 16 bytes per node, each tree in breadth-first order. A node is identified by
 * its array index. Siblings are adjacent, so the outcome of a split selects a child without a branch.
 */
final class NodeTable {
    /**
     * The content of a node, whose meaning is up to the algorithm.
     *
     * @param childrenSwapped whether outcome 1 of a split selects its left child, rather than its right child
     */
    record Entry(long operand, int tag, boolean childrenSwapped) {}

    interface Encoder {
        Entry encodeNode(TreeNode node, int treeIndex);
    }

    static final int WORDS_PER_NODE = 2;

    // 256 KiB. More would evict the payload from the L2 cache.
    private static final int MAX_PREFETCHED_WORD_COUNT = 1 << 15;

    // Per node: the operand, then the first child in the high half and the tag in the low half.
    private final long[] words;
    private final int[] roots;

    NodeTable(List<TreeNode> trees, Encoder encoder) {
        int nodeCount =
                trees.stream().mapToInt(tree -> 2 * tree.countLeaves() - 1).sum();
        words = new long[nodeCount * WORDS_PER_NODE];
        roots = new int[trees.size()];
        Queue<TreeNode> queue = new ArrayDeque<>();
        int node = 0;
        for (int treeIndex = 0; treeIndex < roots.length; treeIndex++) {
            roots[treeIndex] = node;
            for (queue.add(trees.get(treeIndex)); !queue.isEmpty(); node += WORDS_PER_NODE) {
                TreeNode source = queue.remove();
                Entry entry = encoder.encodeNode(source, treeIndex);
                int firstChild = node;
                if (source instanceof TreeNode.Split split) {
                    firstChild += (queue.size() + 1) * WORDS_PER_NODE;
                    queue.add(entry.childrenSwapped() ? split.right() : split.left());
                    queue.add(entry.childrenSwapped() ? split.left() : split.right());
                }
                words[node] = entry.operand();
                words[node + 1] = ((long) firstChild << Integer.SIZE) | Integer.toUnsignedLong(entry.tag());
            }
        }
    }

    int getTreeCount() {
        return roots.length;
    }

    int getRoot(int treeIndex) {
        return roots[treeIndex];
    }

    /** Loads the nodes in address order, which is faster than the dependent cache misses of a descent. */
    void prefetchNodes() {
        long sum = 0;
        for (int index = 0;
                index < Math.min(words.length, MAX_PREFETCHED_WORD_COUNT);
                index += Prefetch.CACHE_LINE_SIZE / Long.BYTES) {
            sum += words[index];
        }
        Prefetch.consumeSum(sum);
    }

    long getOperand(int node) {
        return words[node];
    }

    int getTag(int node) {
        return (int) words[node + 1];
    }

    /** Returns the child for {@code outcome} 0 or 1, which is greater than {@code node}. A leaf is its own child 0. */
    int getChild(int node, int outcome) {
        return (int) (words[node + 1] >>> Integer.SIZE) + outcome * WORDS_PER_NODE;
    }
}
