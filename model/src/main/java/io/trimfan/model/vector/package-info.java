/** Columnar scorers on the Vector API, which equal the reference scorer bit for bit. */
@NullMarked
package io.trimfan.model.vector;

import org.jspecify.annotations.NullMarked;
