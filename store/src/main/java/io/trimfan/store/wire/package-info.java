/** The protocol between the replicated store and its clients. */
@NullMarked
package io.trimfan.store.wire;

import org.jspecify.annotations.NullMarked;
