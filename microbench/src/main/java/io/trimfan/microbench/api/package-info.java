/** The cost of the client API, without a scoring engine behind it. */
@NullMarked
package io.trimfan.microbench.api;

import org.jspecify.annotations.NullMarked;
