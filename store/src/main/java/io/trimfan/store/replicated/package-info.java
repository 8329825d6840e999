/** The client of the replicated store. */
@NullMarked
package io.trimfan.store.replicated;

import org.jspecify.annotations.NullMarked;
