/** Synthetic traffic that makes the JIT compile a root's request path before the root reports ready. */
@NullMarked
package io.trimfan.root.warmup;

import org.jspecify.annotations.NullMarked;
