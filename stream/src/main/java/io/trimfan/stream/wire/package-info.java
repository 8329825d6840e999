/** The frames between a publisher and a subscriber. See docs/publisher.md. */
@NullMarked
package io.trimfan.stream.wire;

import org.jspecify.annotations.NullMarked;
