/** The feature store's interface, over any backend. */
@NullMarked
package io.trimfan.store;

import org.jspecify.annotations.NullMarked;
