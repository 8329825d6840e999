/** The socket roofline: a workload's processes, sockets and bytes, and nothing else. */
@NullMarked
package io.trimfan.bench.roofline;

import org.jspecify.annotations.NullMarked;
