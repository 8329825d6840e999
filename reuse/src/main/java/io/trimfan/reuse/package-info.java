/** The formats that both ends of row reuse share. */
@NullMarked
package io.trimfan.reuse;

import org.jspecify.annotations.NullMarked;
