/** A leaf's tables of resident rows, and the decoder that scores from them. See journal/resident-tables.md. */
@NullMarked
package io.trimfan.resident.table;

import org.jspecify.annotations.NullMarked;
