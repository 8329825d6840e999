"""Measures the client's own CPU time, beside that of the generated stubs.

Usage: python benchmark.py HOST:PORT...
The roots need the catalog and the models of examples/clients. It overwrites the candidates 0 to 999,999.
"""

import asyncio
import statistics
import sys
import time
from collections.abc import Callable
from typing import Any

import grpc
import numpy as np
import pandas as pd

import trimfan
from trimfan.v1 import scoring_pb2

CALL_COUNT = 1000
CONCURRENCY = 16
ROW_COUNT = 1_000_000


def measure_calls(name: str, call: Callable[[], object], calls_per_run: int = 1) -> None:
    latencies = []
    start_cpu_time = time.process_time()
    for _ in range(CALL_COUNT // calls_per_run):
        start_time = time.perf_counter()
        call()
        latencies.append(time.perf_counter() - start_time)
    cpu_us = (time.process_time() - start_cpu_time) / (len(latencies) * calls_per_run) * 1e6
    print(f"  {name}: {cpu_us:.0f} µs of CPU time per call, {statistics.median(latencies) * 1e3:.2f} ms at the median")


def measure_scoring(targets: list[str], candidate_count: int) -> None:
    ids = np.arange(candidate_count)
    affinities = np.random.default_rng(1).random(candidate_count, np.float32)
    options: dict[str, Any] = {"features": {"hour_of_day": 13, "author_affinity": affinities}, "deadline_ms": 10_000}
    client, async_client = trimfan.Client(targets), trimfan.AsyncClient(targets)
    channel = grpc.insecure_channel(targets[0])
    stub = channel.unary_unary("/trimfan.v1.Scoring/Score")
    loop = asyncio.new_event_loop()

    def call_stub() -> object:
        features = {
            "hour_of_day": scoring_pb2.FeatureColumn(ints=[13]),
            "author_affinity": scoring_pb2.FeatureColumn(floats=affinities.tolist()),
        }
        request = scoring_pb2.ScoreRequest(user_id=1, candidate_ids=ids.tolist(), features=features, deadline_ms=10_000)
        response = scoring_pb2.ScoreResponse.FromString(stub(request.SerializeToString(), timeout=10))
        return [np.fromiter(result.scores, np.float32) for result in response.results]

    async def call_async() -> object:
        return [result.scores for result in (await async_client.score(1, ids, **options)).results]

    async def call_concurrently() -> object:
        return await asyncio.gather(*(call_async() for _ in range(CONCURRENCY)))

    print(f"{candidate_count} candidates")
    measure_calls("stubs", call_stub)
    measure_calls("Client", lambda: [result.scores for result in client.score(1, ids, **options).results])
    measure_calls("AsyncClient", lambda: loop.run_until_complete(call_async()))
    measure_calls(f"{CONCURRENCY} at a time", lambda: loop.run_until_complete(call_concurrently()), CONCURRENCY)
    ranking = trimfan.Ranking({"click": 1}, omit_scores=True)
    measure_calls("Client, all ranked", lambda: client.score(1, ids, ranking=ranking, **options).ranked)
    client.close()
    loop.run_until_complete(async_client.close())
    loop.close()
    channel.close()


def main(targets: list[str]) -> None:
    frame = pd.DataFrame({"id": np.arange(ROW_COUNT), "ctr_7d": np.random.default_rng().random(ROW_COUNT)})
    with trimfan.Client(targets) as client:
        start_time, start_cpu_time = time.perf_counter(), time.process_time()
        client.write_features("candidate", frame, rows_per_second=None)
        cpu_s = time.process_time() - start_cpu_time
        print(f"{ROW_COUNT} rows: {time.perf_counter() - start_time:.1f} s, with {cpu_s:.2f} s of CPU time")
    for candidate_count in (1, 900, 4000):
        measure_scoring(targets, candidate_count)


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    main(sys.argv[1:])
