/** The column-major payload that a root sends and a leaf scores. */
@NullMarked
package io.trimfan.core.column;

import org.jspecify.annotations.NullMarked;
