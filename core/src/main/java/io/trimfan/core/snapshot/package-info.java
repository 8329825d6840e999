/** The inputs of one request, and their projection into one payload per signature. */
@NullMarked
package io.trimfan.core.snapshot;

import org.jspecify.annotations.NullMarked;
