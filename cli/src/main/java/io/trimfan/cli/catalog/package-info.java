/** The catalog commands. */
@NullMarked
package io.trimfan.cli.catalog;

import org.jspecify.annotations.NullMarked;
