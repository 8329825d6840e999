/**
 * Imports ONNX graphs. Start at {@link io.trimfan.model.onnx.OnnxImporter}.
 *
 * <p>The importer <em>traces</em> a graph: it executes the nodes on a small batch whose elements are operands of a
 * program, not numbers. So every shape is concrete, loops are unrolled, and shape arithmetic folds to constants.
 */
@NullMarked
package io.trimfan.model.onnx;

import org.jspecify.annotations.NullMarked;
