/** Derives a workload's catalog, values, models and requests from its seed. */
@NullMarked
package io.trimfan.bench.generator;

import org.jspecify.annotations.NullMarked;
