"""Ranks candidates by a weighted mean of several models' scores.

Usage: python blend_scores.py TARGET
TARGET is NAME:PORT for a DNS name with an address for each root, or ipv4:ADDRESS:PORT,ADDRESS:PORT.
Set TRIMFAN_TOKEN if the root has credentials, and TRIMFAN_CA_CERTIFICATE if it has TLS.
"""

import math
import os
import sys
import time
from pathlib import Path

import grpc  # type: ignore[import-untyped]  # grpcio ships no type annotations.
from trimfan.v1.scoring_pb2 import FeatureColumn, ScoreRequest, ScoreResponse
from trimfan.v1.scoring_pb2_grpc import ScoringStub

MODEL_WEIGHTS = {"click": 0.75, "share": 0.25}
# Generous, because the first call also connects. A feed service would use 120 ms on a warm channel.
TIMEOUT_SECONDS = 10


def open_channel(target: str) -> grpc.Channel:
    options = [
        ("grpc.service_config", Path(__file__).with_name("service_config.json").read_text()),
        # Pings find a paused or unreachable root. gRPC for Python cannot hedge, so calls fail until then.
        ("grpc.keepalive_time_ms", 200),
        ("grpc.keepalive_timeout_ms", 500),
        ("grpc.http2.ping_timeout_ms", 500),
        ("grpc.http2.max_pings_without_data", 0),
        # By default, a restarted root stays unused for up to 2 minutes.
        ("grpc.max_reconnect_backoff_ms", 1000),
        ("grpc.max_receive_message_length", -1),
    ]
    if ca_certificate := os.environ.get("TRIMFAN_CA_CERTIFICATE"):
        return grpc.secure_channel(target, grpc.ssl_channel_credentials(Path(ca_certificate).read_bytes()), options)
    return grpc.insecure_channel(target, options)


def call_score(stub: ScoringStub, request: ScoreRequest, metadata: list[tuple[str, str]]) -> ScoreResponse:
    """Repeats the call once, on the next root, if its root is down."""
    # Not a retryPolicy: with one, grpcio 1.78 can hang past the deadline (https://github.com/grpc/grpc/issues/41036).
    deadline = time.monotonic() + request.deadline_ms / 1000
    response: ScoreResponse
    try:
        response = stub.Score(request, timeout=deadline - time.monotonic(), metadata=metadata)
    except grpc.RpcError as error:
        if error.code() != grpc.StatusCode.UNAVAILABLE:
            raise
        response = stub.Score(request, timeout=deadline - time.monotonic(), metadata=metadata)
    return response


def blend_scores(response: ScoreResponse, index: int) -> float | None:
    """Returns the weighted mean over the models that scored candidate `index`, or None if none did."""
    # A model counts once, however many of its partitions answered. NaN means unscored.
    score_by_model = {
        result.model: result.scores[index] for result in response.results if not math.isnan(result.scores[index])
    }
    if not score_by_model:
        return None
    total_weight = sum(MODEL_WEIGHTS[model] for model in score_by_model)
    return sum(MODEL_WEIGHTS[model] * score for model, score in score_by_model.items()) / total_weight


def main(target: str) -> None:
    request = ScoreRequest(
        user_id=42,
        candidate_ids=[17, 18, 99],
        deadline_ms=TIMEOUT_SECONDS * 1000,
        models=list(MODEL_WEIGHTS),
        features={
            "hour_of_day": FeatureColumn(ints=[13]),
            "author_affinity": FeatureColumn(floats=[0.9, 0.1, 0.5]),
        },
    )
    token = os.environ.get("TRIMFAN_TOKEN")
    metadata = [("authorization", f"Bearer {token}")] if token else []
    with open_channel(target) as channel:
        response = call_score(ScoringStub(channel), request, metadata)

    for missing in response.missing_partitions:
        print(f"partition {missing.partition} is missing: {missing.reason}", file=sys.stderr)
    ranking = []
    for index, candidate_id in enumerate(request.candidate_ids):
        score = blend_scores(response, index)
        if score is None:
            print(f"no model scored candidate {candidate_id}", file=sys.stderr)
        else:
            ranking.append((score, candidate_id))
    for score, candidate_id in sorted(ranking, reverse=True):
        print(f"{candidate_id} {score:.4f}")


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(sys.argv[1])
