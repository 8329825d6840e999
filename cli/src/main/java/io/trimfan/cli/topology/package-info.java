/** The commands for partitions and their leaves. */
@NullMarked
package io.trimfan.cli.topology;

import org.jspecify.annotations.NullMarked;
