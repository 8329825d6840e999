/** Compares the designs for how a root learns which rows a leaf holds. See journal/row-reuse-designs.md. */
@NullMarked
package io.trimfan.microbench.reuse;

import org.jspecify.annotations.NullMarked;
