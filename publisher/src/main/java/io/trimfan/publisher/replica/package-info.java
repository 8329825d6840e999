/** The stream of full rows from the active publisher to a standby. */
@NullMarked
package io.trimfan.publisher.replica;

import org.jspecify.annotations.NullMarked;
