/** The calls that a node accepts from other nodes and from administrative commands. */
@NullMarked
package io.trimfan.storeserver.peer;

import org.jspecify.annotations.NullMarked;
