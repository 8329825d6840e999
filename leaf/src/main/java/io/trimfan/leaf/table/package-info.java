/** Decides which tables of resident rows a leaf holds, and keeps them current. See journal/resident-rows.md. */
@NullMarked
package io.trimfan.leaf.table;

import org.jspecify.annotations.NullMarked;
