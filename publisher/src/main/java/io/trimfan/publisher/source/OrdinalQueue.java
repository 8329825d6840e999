package io.trimfan.publisher.source;

/** A first-in, first-out queue of ordinals, without an object per element. */
final class OrdinalQueue {
    private int[] ordinals = new int[16];
    private int head;
    private int size;

    int getSize() {
        return size;
    }

    int getOrdinal(int index) {
        return ordinals[(head + index) % ordinals.length];
    }

    void clear() {
        size = 0;
    }

    int removeFirst() {
        int ordinal = ordinals[head];
        head = (head + 1) % ordinals.length;
        size--;
        return ordinal;
    }

    void addLast(int ordinal) {
        if (size == ordinals.length) {
            int[] larger = new int[2 * size];
            System.arraycopy(ordinals, head, larger, 0, size - head);
            System.arraycopy(ordinals, 0, larger, size - head, head);
            ordinals = larger;
            head = 0;
        }
        ordinals[(head + size++) % ordinals.length] = ordinal;
    }
}
