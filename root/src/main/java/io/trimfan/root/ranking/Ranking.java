package io.trimfan.root.ranking;

import java.util.List;

/**
 * The best candidates of a request, and what could not be ranked.
 *
 * @param ranked the highest sums first, and equal sums in request order
 * @param unrankedIndexes the candidates that lack a term of the sum, in ascending order
 * @param blendedPartitions the partition whose result stood for each model that has scores
 * @param missingModels the weighted models that have no score for any candidate
 */
public record Ranking(
        List<Candidate> ranked,
        List<Integer> unrankedIndexes,
        List<String> blendedPartitions,
        List<String> missingModels) {
    public record Candidate(int index, long id, double score) {}
}
