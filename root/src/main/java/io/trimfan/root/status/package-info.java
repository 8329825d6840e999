/** The boundary between the client API and the scoring engine. */
@NullMarked
package io.trimfan.root.status;

import org.jspecify.annotations.NullMarked;
