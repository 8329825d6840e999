/** The commands that work with feature files and stored rows. */
@NullMarked
package io.trimfan.cli.features;

import org.jspecify.annotations.NullMarked;
