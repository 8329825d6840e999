/** The entry point, and the options that commands share. */
@NullMarked
package io.trimfan.cli;

import org.jspecify.annotations.NullMarked;
