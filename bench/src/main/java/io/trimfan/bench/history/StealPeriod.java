package io.trimfan.bench.history;

import java.util.Map;

/**
 * One period of a {@code steal} event, in seconds after the warm-up.
 *
 * @param fractionByNode the measured share of the period for which each drawn node was paused
 * @param meanFraction the same over all nodes of the event's roles
 */
public record StealPeriod(
        double startSecond, double endSecond, Map<String, Double> fractionByNode, double meanFraction) {}
