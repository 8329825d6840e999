/** Commands that run a root or a leaf in the foreground. */
@NullMarked
package io.trimfan.cli.node;

import org.jspecify.annotations.NullMarked;
