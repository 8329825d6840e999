"""The client against a real cluster with two roots, TLS and tokens."""

import json
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import grpc
import numpy as np
import pandas as pd
import pytest
from conftest import wait_until
from fake_root import TIMEOUT_S

import trimfan

REPOSITORY = Path(__file__).resolve().parents[2]
NETWORK = REPOSITORY / "examples/multi-task"
DEADLINE_MS = 30_000
LARGE_ID = 2**62 + 1
TYPED_FEATURES = {
    "is_video": {"type": "bool"},
    "author_id": {"type": "int64"},
    "like_count": {"type": "int32"},
    "dwell_s": {"type": "float64"},
    "language": {"type": "string"},
    "embedding": {"type": "float16", "dimension": 2},
    "codes": {"type": "int8", "dimension": 2},
    "topic_ids": {"type": "int64", "list": True},
}


class Cluster:
    def __init__(self, directory):
        self.directory = directory
        self.roots = {}

    def run_command(self, *arguments):
        environment = {**os.environ, "TRIMFAN_CLUSTER": str(self.directory / "cluster.yaml")}
        command = [REPOSITORY / "bin/trimfan", *map(str, arguments)]
        return subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True, check=True).stdout

    def start_nodes(self, *options):
        status = json.loads(self.run_command("cluster", "start", "--directory", self.directory, "--json", *options))
        self.roots = {node["id"]: node for node in status["nodes"] if node["role"] == "root"}

    def write_json(self, name, content):
        (self.directory / name).write_text(json.dumps(content))
        return self.directory / name

    def connect_client(self, create_client, role, host="127.0.0.1", root_ids=("r0", "r1")):
        secrets = self.directory / "state/secrets"
        settings = json.loads((secrets / "credentials.json").read_text())
        client = create_client(
            [self.roots[root_id]["address"].replace("127.0.0.1", host) for root_id in root_ids],
            token=settings["tokens"][role],
            credentials=grpc.ssl_channel_credentials((secrets / settings["tls"]["ca_certificate"]).read_bytes()),
        )
        client.wait_until_ready(len(root_ids), TIMEOUT_S)
        return client


def deploy_models(cluster):
    catalog = json.loads((NETWORK / "catalog.json").read_text())
    catalog["implicit_groups"] = {"candidate": "default"}
    catalog["features"] += [
        {"name": name, "scope": "candidate", "group": "typed", "nullable": True, **definition}
        for name, definition in TYPED_FEATURES.items()
    ]
    cluster.run_command("catalog", "apply", cluster.write_json("catalog.json", catalog))
    model = {"format": "linear", "bias": 0, "terms": [{"feature": "age_hours", "weight": 2}]}
    cluster.run_command("model", "publish", "age", cluster.write_json("age.json", model), "--version=1")
    mapping = NETWORK / "feed-1-mapping.json"
    cluster.run_command("model", "publish", "feed", NETWORK / "feed-1.onnx", "--version=1", "--input-mapping", mapping)
    cluster.run_command("model", "deploy", "age", "--version=1", "--partitions=p0")
    cluster.run_command("model", "deploy", "feed", "--version=1", "--partitions=p1")


def is_serving(client):
    try:
        return len(client.score(1, [1], deadline_ms=DEADLINE_MS, models=["age", "feed"]).results) == 2
    except trimfan.TrimfanError:
        return False


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("cluster"))
    try:
        cluster.start_nodes(
            *["--partitions=2", "--replicas=1", "--roots=2", "--security=tls", "--cache-megabytes=64"],
            *["--root-option=warm-up=off", "--root-option=threads=2", "--leaf-option=warm-up=off"],
        )
        deploy_models(cluster)
        for root_id in cluster.roots:
            with cluster.connect_client(trimfan.Client, "score", root_ids=[root_id]) as client:
                wait_until(lambda: is_serving(client))
        yield cluster
    finally:
        cluster.run_command("cluster", "stop", "--directory", cluster.directory)


@pytest.fixture
def scorer(cluster, create_client):
    # The certificate is verified against the name, though the client connects to addresses.
    return cluster.connect_client(create_client, "score", host="localhost")


@pytest.fixture
def writer(cluster, create_client):
    return cluster.connect_client(create_client, "write")


def create_ids(count):
    """Returns IDs that no root has cached."""
    return time.time_ns() + np.arange(count)


def read_features(scorer, ids):
    response = scorer.score(1, ids, deadline_ms=DEADLINE_MS, models="age", debug=True)
    return [
        {name: row.get(name, "absent") for name in TYPED_FEATURES} for row in map(json.loads, response.debug_inputs)
    ]


def test_large_frame_is_written_scored_and_deleted(scorer, writer):
    ids = create_ids(25_000)
    frame = pd.DataFrame({"id": ids, "age_hours": np.arange(25_000.0), "tags": [[]] * 25_000})

    written = writer.write_features("candidate", frame, rows_per_second=None)
    response = scorer.score(1, np.append(ids[-4000:], -1), deadline_ms=DEADLINE_MS, models="age")

    [result] = response.results
    assert (response.complete, result.model, result.version, result.scores.dtype) == (False, "age", "1", np.float32)
    np.testing.assert_array_equal(result.scores, np.append(2 * frame.age_hours[-4000:], np.nan))
    assert result.unscored == {4000: ("ENTITY_NOT_FOUND", "age_hours")}
    np.testing.assert_array_equal(response.candidate_revisions, np.append(written.revisions[-4000:], 0))
    assert writer.delete_entities("candidate", ids[:21_000], rows_per_second=None).deleted_count == 21_000
    assert scorer.score(1, ids[:1], deadline_ms=DEADLINE_MS).results[0].unscored[0].reason == "ENTITY_DELETED"


def test_every_type_and_null_is_stored_exactly(scorer, writer):
    frame = pd.DataFrame(
        {
            "id": create_ids(3),
            "is_video": pd.array([True, None, False], "boolean"),
            "author_id": pd.array([LARGE_ID, None, -1], "Int64"),
            "like_count": [7, np.nan, 0],
            "dwell_s": [0.1, np.nan, -2],
            "language": pd.Categorical(["日本", None, ""]),
            "embedding": [np.array([0.5, 1], np.float32), None, [2, 3]],
            "codes": [[1, 2], None, [3, 4]],
            "topic_ids": [[LARGE_ID, 5], None, [6, 7]],
        }
    )

    writer.write_features("candidate", frame, groups="typed")

    assert [list(row.values()) for row in read_features(scorer, frame.id)] == [
        [True, str(LARGE_ID), 7, 0.1, "日本", [0.5, 1], [1, 2], [str(LARGE_ID), "5"]],
        [None] * 8,
        [False, "-1", 0, -2, "", [2, 3], [3, 4], ["6", "7"]],
    ]


def test_update_changes_only_its_features_and_reports_stale_events(scorer, writer):
    ids = create_ids(2)
    now = pd.Timestamp.now("UTC")
    rows = {"id": ids, "like_count": [1, 2], "language": ["a", "b"]}
    writer.write_features("candidate", rows, groups="typed", event_time=now, ttl_s=3600)
    times = [now + pd.Timedelta(seconds=1), now - pd.Timedelta(seconds=1)]
    frame = pd.DataFrame({"id": ids, "language": np.nan, "at": times})

    result = writer.update_features("candidate", frame, event_time_column="at", set_nulls=True)

    assert result.skipped == [trimfan.SkippedRow(1, ids[1], "STALE_EVENT", "typed")]
    assert [(row["like_count"], row["language"]) for row in read_features(scorer, ids)] == [(1, None), (2, "b")]


@pytest.mark.parametrize(
    ("columns", "message"),
    [
        ({"likes": [1, 2]}, "likes"),
        ({"like_count": [1, 2.5]}, "value 2.5 does not fit feature 'like_count'"),
        ({"author_id": np.array([LARGE_ID, np.nan])}, "author_id.* below 2\\^53"),
        ({"codes": [[1, 2, 3], [4]]}, "feature 'codes' has 3 elements, expected 2"),
        ({"language": [1, 2]}, "feature 'language' has type string"),
    ],
)
def test_value_that_the_catalog_refuses_names_its_feature(writer, columns, message):
    with pytest.raises(trimfan.WriteError, match=f"INVALID_ARGUMENT: .*{message}"):
        writer.write_features("candidate", {"id": create_ids(2), **columns}, groups="typed")


def test_inline_features_reproduce_the_outputs_and_the_ranking_of_a_network(scorer):
    rows = [json.loads(line) for line in (NETWORK / "feed-1-rows.jsonl").read_text().splitlines()]
    expected = np.array([json.loads(line) for line in (NETWORK / "feed-1-predictions.jsonl").read_text().splitlines()])
    features = {name: [row[name] for row in rows] for name in ("ctr_7d", "age_hours", "tags")}
    ids = create_ids(len(rows))

    response = scorer.score(
        42,
        ids,
        features={**features, "interests": np.array(rows[0]["interests"])},
        deadline_ms=DEADLINE_MS,
        outputs=["feed.hide"],
        ranking=trimfan.Ranking({"feed.click": 1}, top_k=5),
    )

    assert response.complete
    [(name, scores)] = response.results_by_model["feed"].outputs.items()
    assert (name, scores) == ("hide", pytest.approx(expected[:, 2], rel=1e-4))
    best_indexes = np.argsort(-expected[:, 0])[:5]
    np.testing.assert_array_equal(response.ranked.indexes, best_indexes)
    np.testing.assert_array_equal(response.ranked.candidate_ids, ids[best_indexes])
    assert response.ranked.scores == pytest.approx(expected[best_indexes, 0], rel=1e-4)


def test_token_of_another_role_and_missing_tls_are_refused(cluster, create_client, scorer):
    with pytest.raises(trimfan.WriteError, match="PERMISSION_DENIED"):
        scorer.delete_entities("user", [1])
    for credentials in (None, grpc.ssl_channel_credentials()):
        with pytest.raises(trimfan.TrimfanError, match="UNAVAILABLE"):
            create_client(cluster.roots["r0"]["address"], credentials=credentials).score(
                1, [1], deadline_ms=DEADLINE_MS
            )


def test_paused_root_and_killed_root_cost_no_response(cluster, create_client):
    client = cluster.connect_client(create_client, "score")
    stopping = threading.Event()

    def send_requests():
        while not stopping.wait(0.005):
            # Only a hedge can save a request that a paused root holds, because the pause outlasts the request.
            response = client.score(1, [1, 2], features={"age_hours": [1, 4]}, models="age", deadline_ms=9000)
            assert response.results[0].scores.tolist() == [2, 8]

    def wait_for_roots(*root_ids):
        addresses = sorted(cluster.roots[root_id]["address"] for root_id in root_ids)
        wait_until(lambda: client.get_available_roots() == addresses)
        request_count = client.get_counts().request_count
        wait_until(lambda: client.get_counts().request_count > request_count + 100 or any(s.done() for s in senders))

    with ThreadPoolExecutor(4) as threads:
        senders = [threads.submit(send_requests) for _ in range(4)]
        try:
            wait_for_roots("r0", "r1")
            os.kill(cluster.roots["r0"]["pid"], signal.SIGSTOP)
            try:
                wait_for_roots("r1")
            finally:
                os.kill(cluster.roots["r0"]["pid"], signal.SIGCONT)
            assert client.get_counts().hedge_count > 0
            wait_for_roots("r0", "r1")
            os.kill(cluster.roots["r1"]["pid"], signal.SIGKILL)
            wait_for_roots("r0")
            cluster.start_nodes()
            wait_for_roots("r0", "r1")
        finally:
            stopping.set()
            for sender in senders:
                sender.result()
