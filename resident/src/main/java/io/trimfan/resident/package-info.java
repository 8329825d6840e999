/** The formats that the publisher, the roots and the leaves share. See journal/resident-rows.md. */
@NullMarked
package io.trimfan.resident;

import org.jspecify.annotations.NullMarked;
