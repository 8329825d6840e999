/** Prepares a cluster for a workload, and runs trials on it. */
@NullMarked
package io.trimfan.bench.run;

import org.jspecify.annotations.NullMarked;
