/** The open-loop gRPC load driver, which runs in a process of its own and logs every response. */
@NullMarked
package io.trimfan.bench.driver;

import org.jspecify.annotations.NullMarked;
