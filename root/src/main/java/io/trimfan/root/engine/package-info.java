/** The life of a request: admission, fetch, fan-out and coverage. */
@NullMarked
package io.trimfan.root.engine;

import org.jspecify.annotations.NullMarked;
