/** Logs a sample of the served requests, for training. */
@NullMarked
package io.trimfan.root.featurelog;

import org.jspecify.annotations.NullMarked;
