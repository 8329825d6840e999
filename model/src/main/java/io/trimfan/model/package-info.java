/** The representation of imported models, and their scalar reference scorer. */
@NullMarked
package io.trimfan.model;

import org.jspecify.annotations.NullMarked;
