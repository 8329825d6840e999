/** Reads feature rows through a bounded cache. */
@NullMarked
package io.trimfan.root.fetch;

import org.jspecify.annotations.NullMarked;
