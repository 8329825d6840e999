/** Moves a feature store while it takes writes, and lets its clients follow. See journal/online-move.md. */
@NullMarked
package io.trimfan.store.move;

import org.jspecify.annotations.NullMarked;
