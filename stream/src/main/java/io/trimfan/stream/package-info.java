/** The stream from a publisher to its subscribers. */
@NullMarked
package io.trimfan.stream;

import org.jspecify.annotations.NullMarked;
