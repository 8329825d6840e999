/** The nodes and inputs of decision trees, independent of the library that trained them. */
@NullMarked
package io.trimfan.model.tree;

import org.jspecify.annotations.NullMarked;
