/** Decides which requests a root takes on: by the queueing delay that they meet, and by the memory that they need. */
@NullMarked
package io.trimfan.root.admission;

import org.jspecify.annotations.NullMarked;
