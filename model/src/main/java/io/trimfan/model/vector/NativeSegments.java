package io.trimfan.model.vector;

import io.trimfan.core.NativeMemory;
import java.lang.foreign.MemorySegment;

/** The one class of segment that kernels access. */
final class NativeSegments {

    /**
     * Kernels cast their segments to this constant, so that C2 knows their class without a type profile. A kernel that
     * is compiled before that profile exists would otherwise keep two virtual calls per vector load.
     */
    static final Class<? extends MemorySegment> TYPE = NativeMemory.ALL.getClass();

    private NativeSegments() {}
}
