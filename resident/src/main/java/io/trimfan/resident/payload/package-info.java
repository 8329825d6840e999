/** A root's side of the resident payload. */
@NullMarked
package io.trimfan.resident.payload;

import org.jspecify.annotations.NullMarked;
