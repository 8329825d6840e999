/** What a benchmark did to its cluster, and when: the checker's source of truth. */
@NullMarked
package io.trimfan.bench.history;

import org.jspecify.annotations.NullMarked;
