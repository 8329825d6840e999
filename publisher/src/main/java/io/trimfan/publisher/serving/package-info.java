/** The publisher's end of a stream. */
@NullMarked
package io.trimfan.publisher.serving;

import org.jspecify.annotations.NullMarked;
