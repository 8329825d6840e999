/** Typed feature values, and the range-checked conversions from every input format. */
@NullMarked
package io.trimfan.core.value;

import org.jspecify.annotations.NullMarked;
