/** A standby's copy of the active publisher's table. */
@NullMarked
package io.trimfan.publisher.replica;

import org.jspecify.annotations.NullMarked;
