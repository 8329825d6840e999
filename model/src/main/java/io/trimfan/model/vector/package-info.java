/**
 * Columnar scorers on the Vector API, which equal the reference scorer bit for bit. Start at {@link
 * io.trimfan.model.vector.CompiledModel}.
 *
 * <p>All vector code is in the static methods of the {@code *Kernels} classes. A kernel does not depend on the model,
 * has no data-dependent branch, and neither takes nor returns a vector, so C2 compiles it once per JVM and never has to
 * allocate a vector. A new kernel needs coverage in {@code KernelWarmUpData}, and a new class of them its lines in the
 * launcher's {@code leaf.options}.
 */
@NullMarked
package io.trimfan.model.vector;

import org.jspecify.annotations.NullMarked;
