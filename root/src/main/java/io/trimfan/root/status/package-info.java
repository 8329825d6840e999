/** What the status page shows: recent traffic, running canaries and problems. */
@NullMarked
package io.trimfan.root.status;

import org.jspecify.annotations.NullMarked;
