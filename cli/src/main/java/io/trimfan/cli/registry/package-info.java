/** The commands that run and maintain the registry. */
@NullMarked
package io.trimfan.cli.registry;

import org.jspecify.annotations.NullMarked;
