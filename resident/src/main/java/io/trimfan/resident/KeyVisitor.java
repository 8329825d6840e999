package io.trimfan.resident;

/** Receives the key of the row at each of some ordinals, in ascending order. */
@FunctionalInterface
public interface KeyVisitor {
    void visitKey(int ordinal, long id, long revision);
}
