/** A node of the replicated feature store. */
@NullMarked
package io.trimfan.storeserver;

import org.jspecify.annotations.NullMarked;
