/** Finds the ordinal of a candidate's current row. */
@NullMarked
package io.trimfan.resident.index;

import org.jspecify.annotations.NullMarked;
