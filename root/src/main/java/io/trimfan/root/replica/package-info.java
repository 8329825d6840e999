/** A root's connections to leaves: membership, health, replica choice and hedge budgets. */
@NullMarked
package io.trimfan.root.replica;

import org.jspecify.annotations.NullMarked;
