package io.trimfan.model.vector;

import io.trimfan.core.Prefetch;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** The one class of segment that kernels access. */
final class NativeSegments {

    /**
     * Kernels cast their segments to this constant, so that C2 knows their class without a type profile. A kernel that
     * is compiled before that profile exists would otherwise keep two virtual calls per vector load.
     */
    static final Class<? extends MemorySegment> TYPE = allocateAligned(0).getClass();

    private NativeSegments() {}

    /** Returns zeroed, garbage-collected memory. Unlike in an array, a vector in it does not span two cache lines. */
    static MemorySegment allocateAligned(long byteSize) {
        return Arena.ofAuto().allocate(byteSize, Prefetch.CACHE_LINE_SIZE);
    }
}
