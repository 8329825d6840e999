"""Ranks candidates by a weighted mean of several models' scores.

Usage: python blend_scores.py HOST:PORT...
Set TRIMFAN_TOKEN if the roots have credentials, and TRIMFAN_CA_CERTIFICATE if they have TLS.
"""

import os
import sys
from pathlib import Path

import grpc
import numpy as np

import trimfan

MODEL_WEIGHTS = {"click": 0.75, "share": 0.25}
CANDIDATE_IDS = np.array([17, 18, 99])


def main(targets: list[str]) -> None:
    ca_certificate = os.environ.get("TRIMFAN_CA_CERTIFICATE")
    credentials = grpc.ssl_channel_credentials(Path(ca_certificate).read_bytes()) if ca_certificate else None
    with trimfan.Client(targets, token=os.environ.get("TRIMFAN_TOKEN") or None, credentials=credentials) as client:
        client.wait_until_ready()
        response = client.score(
            42,
            CANDIDATE_IDS,
            models=list(MODEL_WEIGHTS),
            features={"hour_of_day": 13, "author_affinity": [0.9, 0.1, 0.5]},
            # Generous, because the cluster may not have warmed up. A feed service would keep the default, 120.
            deadline_ms=10_000,
        )
    for partition, reason in response.missing_partitions.items():
        print(f"partition {partition} is missing: {reason}", file=sys.stderr)

    weighted_sums, total_weights = np.zeros((2, len(CANDIDATE_IDS)))
    # A model counts once, however many of its partitions answered. NaN means unscored.
    for model, result in response.results_by_model.items():
        weighted_sums += MODEL_WEIGHTS[model] * np.nan_to_num(result.scores)
        total_weights += MODEL_WEIGHTS[model] * ~np.isnan(result.scores)
    is_scored = total_weights > 0
    for candidate_id in CANDIDATE_IDS[~is_scored]:
        print(f"no model scored candidate {candidate_id}", file=sys.stderr)
    means = weighted_sums[is_scored] / total_weights[is_scored]
    for index in np.argsort(-means):
        print(f"{CANDIDATE_IDS[is_scored][index]} {means[index]:.4f}")


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    main(sys.argv[1:])
