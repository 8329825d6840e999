/** Assigns requests to the versions of running canaries, and collects the figures for their verdicts. */
@NullMarked
package io.trimfan.root.canary;

import org.jspecify.annotations.NullMarked;
