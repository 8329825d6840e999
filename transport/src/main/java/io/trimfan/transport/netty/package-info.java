/** Links over TCP, on Netty. */
@NullMarked
package io.trimfan.transport.netty;

import org.jspecify.annotations.NullMarked;
