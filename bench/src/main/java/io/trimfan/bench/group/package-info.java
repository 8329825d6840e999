/** Coordinates the processes of one measurement on several machines. */
@NullMarked
package io.trimfan.bench.group;

import org.jspecify.annotations.NullMarked;
