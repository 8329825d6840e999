/** The workload file: data, models, topology, traffic and events of a benchmark. */
@NullMarked
package io.trimfan.bench.workload;

import org.jspecify.annotations.NullMarked;
