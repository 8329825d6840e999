/** Benchmarks of the scorers, beside ONNX Runtime and the tree algorithms that lost. */
@NullMarked
package io.trimfan.microbench.scoring;

import org.jspecify.annotations.NullMarked;
