/** Decides how many rows are resident, from the memory of leaves and publishers, and which, from samples of the requests. */
@NullMarked
package io.trimfan.publisher.residency;

import org.jspecify.annotations.NullMarked;
