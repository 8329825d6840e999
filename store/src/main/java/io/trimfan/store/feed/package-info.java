/** Tells a cache which rows of the feature store have changed, and proves that it has been told of every change. */
@NullMarked
package io.trimfan.store.feed;

import org.jspecify.annotations.NullMarked;
