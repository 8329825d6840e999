/** Synthetic tables and payloads, which make the JIT compile a leaf's resident path before traffic. */
@NullMarked
package io.trimfan.resident.warmup;

import org.jspecify.annotations.NullMarked;
