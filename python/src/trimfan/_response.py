"""The response to a scoring call. scoring.proto documents the fields. Arrays are decoded on first use."""

from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from trimfan import _messages
from trimfan._messages import unpack_array


class UnscoredCandidate(NamedTuple):
    reason: str
    feature: str


class RankedCandidates(NamedTuple):
    """Parallel arrays, with the highest weighted sum first."""

    indexes: NDArray[np.intp]
    candidate_ids: NDArray[np.int64]
    scores: NDArray[np.float64]


class PartitionResult:
    """The scores of one partition, in the order of `candidate_ids`. An unscored candidate is NaN."""

    def __init__(self, message: Any) -> None:
        self._message = message
        self.partition: str = message.partition
        self.model: str = message.model
        self.version: str = message.version
        self.signature_id: str = message.signature_id
        self.leaf_id: str = message.leaf_id

    @cached_property
    def scores(self) -> NDArray[np.float32]:
        """Empty for a model with several outputs, and with `Ranking.omit_scores`."""
        return unpack_array(self._message.scores, "<f4")

    @cached_property
    def outputs(self) -> dict[str, NDArray[np.float32]]:
        """The scores of a model with several outputs, by name."""
        return {output.name: unpack_array(output.scores, "<f4") for output in self._message.outputs}

    @cached_property
    def unscored(self) -> dict[int, UnscoredCandidate]:
        """By index into `candidate_ids`."""
        return {entry.index: UnscoredCandidate(entry.reason, entry.feature) for entry in self._message.unscored}

    def __repr__(self) -> str:
        return (
            f"PartitionResult(partition={self.partition!r}, model={self.model!r}, version={self.version!r},"
            f" scores={self.outputs or self.scores!r})"
        )


class ScoreResponse:
    """Every requested partition is in exactly one of `results` and `missing_partitions`."""

    def __init__(self, body: bytes) -> None:
        self._body = body
        self._message = message = _messages.ScoreResponse.FromString(body)
        self.request_id: str = message.request_id
        self.complete: bool = message.complete
        self.user_revision: int = message.user_revision
        self.user_cold_start: bool = message.user_cold_start

    @cached_property
    def results(self) -> list[PartitionResult]:
        return [PartitionResult(result) for result in self._message.results]

    @cached_property
    def results_by_model(self) -> dict[str, PartitionResult]:
        """For each model that answered, the first of its results that has the fewest unscored candidates."""
        results: dict[str, PartitionResult] = {}
        for result in sorted(self.results, key=lambda result: len(result._message.unscored)):
            results.setdefault(result.model, result)
        return results

    @cached_property
    def missing_partitions(self) -> dict[str, str]:
        """The reason, by partition."""
        return {missing.partition: missing.reason for missing in self._message.missing_partitions}

    @cached_property
    def candidate_revisions(self) -> NDArray[np.int64]:
        return unpack_array(self._message.candidate_revisions, "<i8")

    @cached_property
    def cold_start_indexes(self) -> NDArray[np.intp]:
        return np.fromiter(self._message.cold_start_indexes, np.intp)

    @cached_property
    def ranked(self) -> RankedCandidates:
        return RankedCandidates(*_messages.unpack_ranked(self._message.ranked))

    @cached_property
    def unranked_indexes(self) -> NDArray[np.intp]:
        return np.fromiter(self._message.unranked_indexes, np.intp)

    @property
    def blended_partitions(self) -> list[str]:
        return list(self._message.blended_partitions)

    @property
    def missing_models(self) -> list[str]:
        return list(self._message.missing_models)

    @property
    def debug_inputs(self) -> list[str]:
        return list(self._message.debug_inputs)

    def _is_degraded(self) -> bool:
        """Returns whether scores are missing because of a failure, which another root may not have."""
        if self.complete:
            return False
        # The search of the body spares the usual response a loop over its unknown candidates.
        return bool(self._message.missing_partitions) or (
            b"FETCH_FAILED" in self._body
            and any(entry.reason == "FETCH_FAILED" for result in self._message.results for entry in result.unscored)
        )

    def _measure_quality(self) -> tuple[int, int, int, int]:
        """Returns a key by which the better of two responses to one request is the greater."""
        message = self._message
        score_count = sum(
            sum(map(len, result.outputs[0].scores if result.outputs else result.scores)) // 4 - len(result.unscored)
            for result in message.results
        )
        return -len(message.unranked_indexes), -len(message.missing_models), score_count, len(message.results)

    def __repr__(self) -> str:
        return (
            f"ScoreResponse(complete={self.complete}, results={self.results},"
            f" missing_partitions={self.missing_partitions})"
        )
