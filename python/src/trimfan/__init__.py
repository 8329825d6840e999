"""The client of the trimfan scoring service. docs/python.md is its manual."""

from trimfan._balancing import CallCounts
from trimfan._client import AsyncClient, Client, Ranking
from trimfan._errors import TrimfanError, WriteError
from trimfan._response import PartitionResult, RankedCandidates, ScoreResponse, UnscoredCandidate
from trimfan._writer import DeleteResult, SkippedRow, WriteResult

__all__ = [
    "AsyncClient",
    "CallCounts",
    "Client",
    "DeleteResult",
    "PartitionResult",
    "RankedCandidates",
    "Ranking",
    "ScoreResponse",
    "SkippedRow",
    "TrimfanError",
    "UnscoredCandidate",
    "WriteError",
    "WriteResult",
]
