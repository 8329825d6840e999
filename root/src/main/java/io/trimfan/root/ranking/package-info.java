/** Blends the scores of several models into one ranking. */
@NullMarked
package io.trimfan.root.ranking;

import org.jspecify.annotations.NullMarked;
