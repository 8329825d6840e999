/** A leaf's side of row reuse: its cache of trimmed rows, and their conversion to columns. */
@NullMarked
package io.trimfan.reuse.leaf;

import org.jspecify.annotations.NullMarked;
