/** The port on which a node serves roots and commands. */
@NullMarked
package io.trimfan.storeserver.wire;

import org.jspecify.annotations.NullMarked;
