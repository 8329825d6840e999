/** Benchmarks of packing, transposition, projection and row reuse. Run them from the repository root. */
@NullMarked
package io.trimfan.microbench.format;

import org.jspecify.annotations.NullMarked;
