/** The root-leaf protocol, and the clock and network interfaces that its state machines run on. */
@NullMarked
package io.trimfan.transport;

import org.jspecify.annotations.NullMarked;
