/** Synthetic payloads for the warm-up of a leaf. */
@NullMarked
package io.trimfan.reuse.warmup;

import org.jspecify.annotations.NullMarked;
