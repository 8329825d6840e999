/** Scores files of rows without a cluster, and compares the scores with those from training. */
@NullMarked
package io.trimfan.model.offline;

import org.jspecify.annotations.NullMarked;
