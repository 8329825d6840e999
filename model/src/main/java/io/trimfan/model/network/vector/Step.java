package io.trimfan.model.network.vector;

/** A part of a compiled program. It is immutable, and all threads share it. */
interface Step {
    void run(Workspace workspace);
}
