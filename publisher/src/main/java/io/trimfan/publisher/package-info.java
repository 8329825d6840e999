/** The publisher server. */
@NullMarked
package io.trimfan.publisher;

import org.jspecify.annotations.NullMarked;
