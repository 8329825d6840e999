/** The rollout commands, and the checks and waits of every deployment change. */
@NullMarked
package io.trimfan.cli.rollout;

import org.jspecify.annotations.NullMarked;
