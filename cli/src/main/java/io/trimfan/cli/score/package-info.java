/** The model commands. */
@NullMarked
package io.trimfan.cli.score;

import org.jspecify.annotations.NullMarked;
