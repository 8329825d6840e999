/** The leaf: loads the model version that its deployment selects, and scores the frames of roots. */
@NullMarked
package io.trimfan.leaf;

import org.jspecify.annotations.NullMarked;
