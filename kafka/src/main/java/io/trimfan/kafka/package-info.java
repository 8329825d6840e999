/** Applies the changes in Kafka topics to the feature store. */
@NullMarked
package io.trimfan.kafka;

import org.jspecify.annotations.NullMarked;
