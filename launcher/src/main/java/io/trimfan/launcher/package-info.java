/** Starts, signals and stops the processes of a cluster on one machine. */
@NullMarked
package io.trimfan.launcher;

import org.jspecify.annotations.NullMarked;
