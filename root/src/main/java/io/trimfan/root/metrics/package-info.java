/** What a root counts and times. */
@NullMarked
package io.trimfan.root.metrics;

import org.jspecify.annotations.NullMarked;
