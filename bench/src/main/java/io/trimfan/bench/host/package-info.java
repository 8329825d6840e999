/** Measures the machines of a cluster that runs on separate hosts. */
@NullMarked
package io.trimfan.bench.host;

import org.jspecify.annotations.NullMarked;
