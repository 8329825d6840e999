/** Measurements of the feature store and its alternative designs. */
@NullMarked
package io.trimfan.microbench.store;

import org.jspecify.annotations.NullMarked;
