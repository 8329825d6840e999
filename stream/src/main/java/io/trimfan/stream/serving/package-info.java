/** The accepting end of the stream protocol, which publishers and relaying leaves share. */
@NullMarked
package io.trimfan.stream.serving;

import org.jspecify.annotations.NullMarked;
