/** Verifies logged responses against a scalar reference that shares no scoring code with the servers. */
@NullMarked
package io.trimfan.bench.check;

import org.jspecify.annotations.NullMarked;
