/** Carries out a workload's fault events on real processes, with signals and a TCP proxy, unprivileged. */
@NullMarked
package io.trimfan.bench.fault;

import org.jspecify.annotations.NullMarked;
