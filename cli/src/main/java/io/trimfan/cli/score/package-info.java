/** The command that sends one scoring request. */
@NullMarked
package io.trimfan.cli.score;

import org.jspecify.annotations.NullMarked;
