/** Samples the nodes' counters and the operating system's accounting during a run. */
@NullMarked
package io.trimfan.bench.monitor;

import org.jspecify.annotations.NullMarked;
