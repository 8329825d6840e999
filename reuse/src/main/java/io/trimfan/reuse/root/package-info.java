/** A root's side of row reuse: what its leaves hold, and the payloads that leave those rows out. */
@NullMarked
package io.trimfan.reuse.root;

import org.jspecify.annotations.NullMarked;
