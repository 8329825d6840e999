"""Hedges, retries, deadlines and discovery, against fake roots."""

import asyncio
import gc
import pickle
import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
from conftest import wait_until
from fake_root import TIMEOUT_S, answer_completely, answer_in_order, fail_with

import trimfan
from trimfan.v1.scoring_pb2 import MissingPartition, PartitionResult, ScoreResponse, UnscoredCandidate

Code = grpc.StatusCode
# No hedge starts within the first third of it.
LONG_DEADLINE_MS = 60_000


def script_roots(roots, *handlers):
    handler = answer_in_order(*handlers)
    for root in roots:
        root.score_handler = handler


def answer_without(*, partition_count=0, unscored_reason=None):
    def answer(request, context):
        unscored = [UnscoredCandidate(index=0, reason=unscored_reason)] if unscored_reason else []
        results = [PartitionResult(scores=[1], unscored=unscored)] * (3 - partition_count)
        missing = [MissingPartition(partition=f"p{index}", reason="UNAVAILABLE") for index in range(partition_count)]
        return ScoreResponse(results=results, missing_partitions=missing)

    return answer


def count_requests(roots):
    return [len(root.requests) for root in roots]


def test_slow_attempt_is_hedged_on_another_root_and_cancelled(client, roots):
    script_roots(roots, roots[0].wait_for_cancellation, answer_completely)

    assert client.score(1, [5], deadline_ms=3000).results[0].scores.tolist() == [5]
    assert count_requests(roots) == [1, 1]
    assert client.get_counts() == trimfan.CallCounts(request_count=1, hedge_count=1, retry_count=0, denied_count=0)
    assert roots[0].cancelled.wait(TIMEOUT_S)


def test_stalled_root_is_hedged_without_the_budget_for_slow_calls_and_returns_later(create_client, roots):
    client = create_client([root.address for root in roots])
    client.wait_until_ready(2, TIMEOUT_S)
    getattr(client, "_client", client)._policy._slow_budget.saved_attempts = -100
    roots[0].pause()

    while not roots[0].requests:
        assert client.score(1, [5], deadline_ms=3000).complete
    assert client.get_available_roots() == [roots[1].address]
    assert (client.get_counts().hedge_count, client.get_counts().denied_count) == (1, 1)
    roots[0].resume()
    client.wait_until_ready(2, TIMEOUT_S)


@pytest.mark.parametrize(
    "first_handler",
    [
        fail_with(Code.UNAVAILABLE),
        fail_with(Code.RESOURCE_EXHAUSTED),
        fail_with(Code.INTERNAL),
        answer_without(partition_count=1),
        answer_without(unscored_reason="FETCH_FAILED"),
    ],
)
def test_failure_of_one_root_is_retried_on_another(client, roots, first_handler):
    script_roots(roots, first_handler, answer_completely)

    assert client.score(1, [5], deadline_ms=LONG_DEADLINE_MS).complete
    assert count_requests(roots) == [1, 1]
    assert client.get_counts().retry_count == 1


@pytest.mark.parametrize(
    ("code", "trailers"),
    [
        (Code.INVALID_ARGUMENT, []),
        (Code.UNAUTHENTICATED, []),
        (Code.RESOURCE_EXHAUSTED, [("grpc-retry-pushback-ms", "-1")]),
    ],
)
def test_bad_request_is_not_retried(client, roots, code, trailers):
    script_roots(roots, fail_with(code, *trailers))

    with pytest.raises(trimfan.TrimfanError, match=f"{code.name}: scripted failure") as failure:
        client.score(1, [5], deadline_ms=LONG_DEADLINE_MS)
    assert pickle.loads(pickle.dumps(failure.value)).code == code
    assert sum(count_requests(roots)) == 1


def test_unknown_candidate_is_not_retried(client, roots):
    script_roots(roots, answer_without(unscored_reason="ENTITY_NOT_FOUND"))

    assert client.score(1, [5], deadline_ms=LONG_DEADLINE_MS).results[0].unscored[0].reason == "ENTITY_NOT_FOUND"
    assert sum(count_requests(roots)) == 1


@pytest.mark.parametrize("missing_counts", [(1, 2), (2, 1)])
def test_best_degraded_response_is_returned(client, roots, missing_counts):
    script_roots(roots, *(answer_without(partition_count=count) for count in missing_counts))

    assert client.score(1, [5], deadline_ms=LONG_DEADLINE_MS).missing_partitions == {"p0": "UNAVAILABLE"}


def test_degraded_response_is_returned_when_its_retry_does_not_end(client, roots):
    script_roots(roots, answer_without(partition_count=1), roots[0].wait_for_cancellation)

    assert client.score(1, [5], deadline_ms=2000).missing_partitions == {"p0": "UNAVAILABLE"}


def test_retries_of_degraded_responses_have_a_budget(client, roots):
    script_roots(roots, answer_without(partition_count=1))

    for _ in range(75):
        client.score(1, [5], deadline_ms=LONG_DEADLINE_MS)
    assert client.get_counts() == trimfan.CallCounts(request_count=75, hedge_count=0, retry_count=17, denied_count=58)


def test_call_fails_at_its_deadline(client, roots):
    script_roots(roots, roots[0].wait_for_cancellation)

    with pytest.raises(trimfan.TrimfanError, match="DEADLINE_EXCEEDED: no response within deadline_ms=200 from 127"):
        client.score(1, [5], deadline_ms=200)


def test_root_that_reports_a_delay_is_avoided_until_a_health_check_shows_its_recovery(create_client, roots):
    roots[0].reported_delay_us = 200_000
    client = create_client([root.address for root in roots])
    client.wait_until_ready(2, TIMEOUT_S)

    for _ in range(50):
        client.score(1, [5], deadline_ms=LONG_DEADLINE_MS)
    assert count_requests(roots) == [0, 50]
    roots[0].reported_delay_us = 0
    wait_until(lambda: client.score(1, [5], deadline_ms=LONG_DEADLINE_MS) and roots[0].requests)


def test_calls_use_every_connection_and_carry_the_metadata(create_client, roots):
    client = create_client(roots[0].address, token="secret", connections_per_root=3)

    def uses_three_connections():
        client.score(1, [5], deadline_ms=LONG_DEADLINE_MS, metadata=[("traceparent", "t")])
        return len(roots[0].peers) == 3

    wait_until(uses_three_connections)
    assert roots[0].metadata.items() >= {"authorization": "Bearer secret", "traceparent": "t"}.items()


def test_discovery_moves_calls_and_lets_a_removed_root_finish_its_own(create_client, roots):
    targets = [roots[0].address]
    client = create_client(lambda: targets, discovery_interval_s=0.01)
    client.wait_until_ready(1, TIMEOUT_S)
    roots[0].pause()

    with ThreadPoolExecutor() as threads:
        response = threads.submit(client.score, 1, [5], deadline_ms=LONG_DEADLINE_MS)
        wait_until(lambda: roots[0].requests)
        targets[0] = roots[1].address
        wait_until(lambda: client.get_available_roots() == targets)
        roots[0].resume()
        assert response.result().complete
    assert count_requests(roots) == [1, 0]


def test_name_stands_for_all_its_addresses_and_keeps_them_while_dns_fails(create_client, roots, monkeypatch):
    port = int(roots[0].address.split(":")[1])
    ips = []
    failures = []

    def resolve_name(host, port, **options):
        if not ips:
            failures.append(host)
            raise socket.gaierror("no such name")
        return [(0, 0, 0, "", (ip, port)) for ip in ips]

    monkeypatch.setattr(socket, "getaddrinfo", resolve_name)
    client = create_client(f"roots.test:{port}", discovery_interval_s=0.01)
    with pytest.raises(trimfan.TrimfanError, match=r"cannot resolve target roots\.test:.*no such name"):
        client.score(1, [5])

    # Two spellings of the fake root's address.
    ips += ["127.0.0.1", "::ffff:127.0.0.1"]
    client.wait_until_ready(2, TIMEOUT_S)
    failures.clear()
    ips.clear()
    wait_until(lambda: len(failures) > 2)
    assert len(client.get_available_roots()) == 2


def test_wait_until_ready_names_the_cause(create_client, roots):
    roots[0].pause()

    with pytest.raises(trimfan.TrimfanError, match=rf"0 of root_count=1 roots .* root {roots[0].address}: Deadline"):
        create_client(roots[0].address).wait_until_ready(timeout_s=4)


def test_closing_fails_open_and_later_calls(client, roots):
    script_roots(roots, roots[0].wait_for_cancellation)

    with ThreadPoolExecutor() as threads:
        response = threads.submit(client.score, 1, [5], deadline_ms=LONG_DEADLINE_MS)
        wait_until(lambda: sum(count_requests(roots)))
        client.close()
        assert isinstance(response.exception(), trimfan.TrimfanError)
    with pytest.raises(RuntimeError, match="closed"):
        client.score(1, [5])


def test_cancelling_a_task_cancels_its_attempt(roots):
    script_roots(roots, roots[0].wait_for_cancellation)

    async def cancel_call():
        async with trimfan.AsyncClient(roots[0].address) as client:
            task = asyncio.create_task(client.score(1, [5], deadline_ms=2 * TIMEOUT_S * 1000))
            await asyncio.to_thread(wait_until, lambda: roots[0].requests)
            task.cancel()
            assert await asyncio.to_thread(roots[0].cancelled.wait, TIMEOUT_S / 2)

    asyncio.run(cancel_call())


def test_unreferenced_client_ends_its_thread(roots):
    earlier_threads = set(threading.enumerate())
    client = trimfan.Client(roots[0].address)
    [thread] = [thread for thread in set(threading.enumerate()) - earlier_threads if thread.name == "trimfan-discovery"]

    del client
    gc.collect()
    wait_until(lambda: not thread.is_alive())


def test_forked_process_gets_a_clear_error_and_an_open_client_does_not_block_the_exit(roots):
    script = f"""
import os, trimfan
client = trimfan.Client("{roots[0].address}")
client.score(1, [5], deadline_ms={LONG_DEADLINE_MS})
os.getpid = lambda: 0
try:
    client.score(1, [5])
except RuntimeError as error:
    print(error)
"""
    process = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, timeout=TIMEOUT_S)

    assert (process.returncode, process.stdout) == (
        0,
        "the client was created before a fork; create one in each process\n",
    )


@pytest.mark.parametrize(
    ("targets", "options", "message"),
    [
        ([], {}, "targets is empty"),
        ("localhost", {}, "'localhost' is not HOST:PORT"),
        ("http://localhost:1", {}, "is not HOST:PORT"),
        ("localhost:70000", {}, "is not HOST:PORT"),
        ([], {"token": "secret\n"}, "^token is empty, or has whitespace"),
        ([], {"connections_per_root": 0}, "connections_per_root=0"),
        ([], {"credentials": "ca.pem"}, "credentials is a str"),
    ],
)
def test_bad_setting_is_named(targets, options, message):
    with pytest.raises((ValueError, TypeError), match=message):
        trimfan.Client(targets, **options)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"user_id": "42"}, "user_id='42', expected an integer"),
        ({"user_id": 2**63}, "user_id=9223372036854775808"),
        ({"candidate_ids": [1.0]}, "candidate_ids: found values of dtype float64"),
        ({"candidate_ids": [1, None]}, "candidate_ids: row 1 is null"),
        ({"deadline_ms": 0.12}, "deadline_ms=0.12"),
        ({"ranking": trimfan.Ranking({"m": 1}, top_k=0)}, "top_k=0"),
        ({"features": {"x": [[1.0] * 3] * 2}}, "feature 'x': found 2 rows, expected 3"),
    ],
)
def test_bad_argument_is_named(client, arguments, message):
    with pytest.raises(ValueError, match=message):
        client.score(**{"user_id": 1, "candidate_ids": [1, 2, 3], **arguments})
