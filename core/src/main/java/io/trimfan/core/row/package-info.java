/** The packed row format of the feature store and the caches, and its transposition into columns. */
@NullMarked
package io.trimfan.core.row;

import org.jspecify.annotations.NullMarked;
