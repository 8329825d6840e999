/** Which partition each pooled leaf serves. See docs/pool.md. */
@NullMarked
package io.trimfan.core.pool;

import org.jspecify.annotations.NullMarked;
