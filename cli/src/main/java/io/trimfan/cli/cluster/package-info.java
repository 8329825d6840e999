/** The commands that run a cluster on one machine. */
@NullMarked
package io.trimfan.cli.cluster;

import org.jspecify.annotations.NullMarked;
