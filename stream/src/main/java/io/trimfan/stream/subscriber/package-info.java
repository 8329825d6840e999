/** The subscriber's end of a stream, which roots, leaves and standby publishers share. */
@NullMarked
package io.trimfan.stream.subscriber;

import org.jspecify.annotations.NullMarked;
