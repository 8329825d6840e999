/**
 * Runs a program on the Vector API, with one candidate per lane, so each candidate's operations keep the order of the
 * interpreter. Start at {@link io.trimfan.model.network.vector.CompiledProgram}.
 *
 * <p>The rules for kernels are those of {@code io.trimfan.model.vector}. A new one needs coverage in {@link
 * io.trimfan.model.network.vector.WarmUpProgram}.
 */
@NullMarked
package io.trimfan.model.network.vector;

import org.jspecify.annotations.NullMarked;
