/** The benchmark commands. */
@NullMarked
package io.trimfan.cli.bench;

import org.jspecify.annotations.NullMarked;
