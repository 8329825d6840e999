/** The definition of one feature: its name, scope and type. */
@NullMarked
package io.trimfan.core.feature;

import org.jspecify.annotations.NullMarked;
