"""Chunks, retries and input checks of writes, against fake roots."""

import datetime
import pickle
import time

import grpc
import numpy as np
import pandas as pd
import pytest
from fake_root import TIMEOUT_S, acknowledge_write, answer_in_order, fail_with

import trimfan
from trimfan.v1.scoring_pb2 import SkippedRow, WriteFeaturesResponse

Code = grpc.StatusCode


def create_frame(row_count, column_count=1):
    return pd.DataFrame({"id": np.arange(row_count), **{f"x{index}": 0.5 for index in range(column_count)}})


def script_roots(roots, *handlers):
    handler = answer_in_order(*handlers)
    for root in roots:
        root.write_handler = handler


def list_requests(roots):
    return sorted(roots[0].requests + roots[1].requests, key=lambda request: request.ids[0])


def list_chunk_sizes(roots):
    return [len(request.ids) for request in list_requests(roots)]


def test_chunks_keep_within_the_limit_of_rows_and_results_use_the_input_positions(client, roots):
    def skip_second_row(request, context):
        skipped = [SkippedRow(index=1, id=request.ids[1], reason="STALE_EVENT")]
        return WriteFeaturesResponse(revisions=request.ids, skipped=skipped)

    script_roots(roots, skip_second_row)

    result = client.write_features("user", create_frame(45_000), rows_per_second=None)

    assert list_chunk_sizes(roots) == [20_000, 20_000, 5000]
    assert result.revisions.tolist() == list(range(45_000))
    assert result.skipped == [(index, index, "STALE_EVENT", "") for index in (1, 20_001, 40_001)]


def test_chunks_of_an_update_keep_within_the_limit_of_values(client, roots):
    client.update_features("user", create_frame(6000, 20), rows_per_second=None)

    assert list_chunk_sizes(roots) == [5000, 1000]


def test_chunks_stay_small_when_later_rows_are_larger(client, roots):
    strings = [""] * 100 + ["x" * 60_000] * 300

    client.write_features("user", {"id": range(400), "text": strings})

    assert max(request.ByteSize() for request in list_requests(roots)) <= 4 << 20
    assert [text for request in list_requests(roots) for text in request.features["text"].strings] == strings


def test_chunk_that_is_too_large_is_halved(client, roots):
    refuse = fail_with(Code.RESOURCE_EXHAUSTED, ("grpc-retry-pushback-ms", "-1"))
    script_roots(
        roots, lambda request, context: (refuse if len(request.ids) > 30 else acknowledge_write)(request, context)
    )

    assert client.write_features("user", create_frame(100)).revisions.tolist() == list(range(1, 101))
    script_roots(roots, refuse)
    with pytest.raises(trimfan.WriteError, match="RESOURCE_EXHAUSTED"):
        client.write_features("user", create_frame(100))


def test_rate_limit_delays_later_chunks(client, roots):
    start_time = time.monotonic()
    client.write_features("user", create_frame(15), rows_per_second=10)

    assert time.monotonic() - start_time >= 1
    assert list_chunk_sizes(roots) == [10, 5]


def test_overload_and_outage_are_retried_until_the_timeout(client, roots):
    script_roots(roots, fail_with(Code.RESOURCE_EXHAUSTED), fail_with(Code.UNAVAILABLE), acknowledge_write)
    assert client.write_features("user", create_frame(1)).revisions.tolist() == [1]

    script_roots(roots, fail_with(Code.UNAVAILABLE))
    with pytest.raises(trimfan.WriteError, match=r"UNAVAILABLE|DEADLINE_EXCEEDED"):
        client.write_features("user", create_frame(1), timeout_s=0.3)


def test_failure_of_a_later_chunk_counts_the_acknowledged_rows(client, roots):
    script_roots(roots, acknowledge_write, fail_with(Code.INVALID_ARGUMENT))

    with pytest.raises(trimfan.WriteError, match="first 20000 rows are acknowledged") as failure:
        client.write_features("user", create_frame(50_000), rows_per_second=None)
    assert pickle.loads(pickle.dumps(failure.value)).acknowledged_row_count == 20_000
    assert list_chunk_sizes(roots) == [20_000, 20_000]


def test_write_is_not_sent_to_a_paused_root(client, roots):
    roots[0].pause()

    while len(client.get_available_roots()) == 2:
        client.write_features("user", create_frame(1))
    assert not roots[0].requests


@pytest.mark.parametrize("event_time", [None, 1000])
def test_write_leaves_a_root_that_pauses_only_if_it_has_event_times(client, roots, event_time):
    def pause_receiver(request, context):
        [receiver] = [root for root in roots if root.requests]
        receiver.pause()
        return receiver.wait_for_cancellation(request, context)

    script_roots(roots, pause_receiver, acknowledge_write)

    if event_time is None:
        with pytest.raises(trimfan.WriteError, match="DEADLINE_EXCEEDED"):
            client.write_features("user", create_frame(1), timeout_s=5)
        assert list_chunk_sizes(roots) == [1]
    else:
        client.write_features("user", create_frame(1), event_time=event_time, timeout_s=TIMEOUT_S)
        assert [len(root.requests) for root in roots] == [1, 1]


@pytest.mark.parametrize(
    "times",
    [
        [1500, 2000],
        pd.to_datetime([1_500_900, 2_000_000], unit="us", utc=True).tz_convert("Asia/Tokyo"),
        [datetime.datetime.fromtimestamp(seconds, datetime.timezone.utc) for seconds in (1.5, 2)],
    ],
)
def test_ids_come_from_a_named_index_and_event_times_from_a_column(client, roots, times):
    frame = pd.DataFrame({"post": [7, 3], "at": times, "x": [1, 2]}).set_index("post")

    client.write_features("candidate", frame, id_column="post", event_time_column="at")

    [request] = list_requests(roots)
    assert (list(request.ids), list(request.event_times_ms), list(request.features)) == ([7, 3], [1500, 2000], ["x"])


def test_empty_frame_sends_nothing(client, roots):
    assert client.write_features("user", create_frame(0)).revisions.tolist() == []
    assert not list_requests(roots)


@pytest.mark.parametrize(
    ("rows", "options", "message"),
    [
        ([{"id": 1}], {}, "rows is a list"),
        ({"x": [1]}, {}, r"id_column='id' is not among the columns \['x'\]"),
        ({"id": 1}, {}, "column 'id' is a int"),
        ({"id": [1], "x": "a"}, {}, "column 'x' is a str"),
        ({"id": [1], "x": [1, 2]}, {}, "column 'x' has 2 rows, expected 1"),
        (pd.DataFrame({"id": [1.0]}), {}, "column 'id': found values of dtype float64"),
        (pd.DataFrame({"id": ["1"]}), {}, "column 'id': found strings"),
        (pd.DataFrame([[1, 2, 3]], columns=["id", "x", "x"]), {}, "column 'x' occurs more than once"),
        (pd.DataFrame({"id": [1], 0: [1]}), {}, "feature 0: the name is not a string"),
        ({"id": [1]}, {"scope": "post"}, "scope='post'"),
        ({"id": [1]}, {"event_time": datetime.datetime(2020, 1, 1)}, "event_time: .* with a time zone"),
        ({"id": [1]}, {"event_time": 1.5e9}, "event_time: found 1500000000.0"),
        (pd.DataFrame({"id": [1], "at": pd.to_datetime([0])}), {"event_time_column": "at"}, "with a time zone"),
        (pd.DataFrame({"id": [1], "at": pd.to_datetime([None], utc=True)}), {"event_time_column": "at"}, "found NaT"),
        ({"id": [1], "at": [1]}, {"event_time_column": "at", "event_time": 1}, "both set"),
        ({"id": [1]}, {"rows_per_second": 0}, "rows_per_second=0"),
        (pd.DataFrame({"id": [1, 2], "x": [1, np.nan]}), {}, "feature 'x' has a null or NaN.*set_nulls=True"),
    ],
)
def test_bad_input_is_named_and_sends_nothing(client, roots, rows, options, message):
    with pytest.raises((TypeError, ValueError, trimfan.WriteError), match=message):
        client.update_features(**{"scope": "user", "rows": rows, **options})
    assert not list_requests(roots)
