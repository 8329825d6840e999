/** Keeps the active publisher's table equal to the feature store, and proves how recent it is. */
@NullMarked
package io.trimfan.publisher.source;

import org.jspecify.annotations.NullMarked;
