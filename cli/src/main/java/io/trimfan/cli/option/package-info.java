/** Options that the commands of several packages share. */
@NullMarked
package io.trimfan.cli.option;

import org.jspecify.annotations.NullMarked;
