/** The Java client of the scoring API. Start at {@link io.trimfan.client.ScoringClient}. */
@NullMarked
package io.trimfan.client;

import org.jspecify.annotations.NullMarked;
