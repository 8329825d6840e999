/**
 * The programs that neural networks are lowered to, and their arithmetic.
 *
 * <p>A {@link io.trimfan.model.network.Program} scores one candidate. It has no tensors: each element is a variable of
 * its own, so a change of shape costs nothing, and each element is separately constant, shared by the request, or
 * unused. See journal/onnx-networks.md.
 */
@NullMarked
package io.trimfan.model.network;

import org.jspecify.annotations.NullMarked;
