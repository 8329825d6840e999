/** The model commands. */
@NullMarked
package io.trimfan.cli.model;

import org.jspecify.annotations.NullMarked;
