import math
import re
import time
import weakref
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, ClassVar

import grpc
import numpy as np
from numpy.typing import ArrayLike

from trimfan import _messages
from trimfan._balancing import CallCounts, RetryPolicy
from trimfan._columns import add_feature, convert_integers
from trimfan._connection import Call
from trimfan._errors import TrimfanError
from trimfan._hedged_call import HedgedCall
from trimfan._messages import pack_array, unpack_array
from trimfan._pool import RootPool
from trimfan._response import ScoreResponse
from trimfan._rows import EventTime, RowEncoder, Scope, Table
from trimfan._waiting import AsyncioWaiter, ThreadWaiter, Waiter, make_blocking
from trimfan._writer import ChunkWriter, DeleteResult, SkippedRow, WriteResult

# The limits of a root, from docs/limits.md.
_MAX_DEADLINE_MS = 600_000
_MAX_CHUNK_ROWS = 20_000
_MAX_UPDATED_VALUES = 100_000

_WRITE_TIMEOUT_S = 60.0
# The default of `trimfan features load`. Roots and leaves read each changed row again, which competes with scoring.
_ROWS_PER_SECOND = 5000.0


@dataclass(frozen=True)
class Ranking:
    """Ranks the candidates by a weighted sum of one result per model. See docs/ranking.md."""

    weights: Mapping[str, float]
    top_k: int | None = None
    optional_models: Sequence[str] = ()
    omit_scores: bool = False


class _BaseClient:
    _waiter_class: ClassVar[type[Waiter]]

    def __init__(
        self,
        targets: str | Iterable[str] | Callable[[], Iterable[str]],
        *,
        token: str | None = None,
        credentials: grpc.ChannelCredentials | None = None,
        connections_per_root: int | None = None,
        discovery_interval_s: float = 5,
    ) -> None:
        """Resolves the roots once, and connects in the background.

        Args:
            targets: Each `HOST:PORT` stands for all its addresses. A function is called again at each discovery.
            token: The cluster's `score` or `write` token.
            credentials: Turns TLS on, for example `grpc.ssl_channel_credentials(ca_certificate_bytes)`.
            connections_per_root: By default 4, fewer with over 8 roots, and 1 with over 16.
            discovery_interval_s: How often `targets` is resolved.
        """
        if connections_per_root is not None:
            _convert_integer("connections_per_root", connections_per_root, 1, 64)
        _check_positive("discovery_interval_s", discovery_interval_s)
        if token is not None and not re.fullmatch("[!-~]+", token):
            raise ValueError("token is empty, or has whitespace or a character that is not printable ASCII")
        if not isinstance(credentials, grpc.ChannelCredentials | None):
            raise TypeError(
                f"credentials is a {type(credentials).__name__}, expected grpc.ssl_channel_credentials(...)"
            )
        if not callable(targets):
            target_list = _list_names(targets)
            if not target_list:
                raise ValueError("targets is empty, expected at least one HOST:PORT")
            targets = target_list.copy
        self._metadata = [] if token is None else [("authorization", f"Bearer {token}")]
        self._policy = RetryPolicy()
        self._pool = RootPool(targets, discovery_interval_s, connections_per_root, credentials)
        weakref.finalize(self, self._pool.close_soon)

    def get_available_roots(self) -> list[str]:
        """Returns the `IP:PORT` of the roots that are connected, ready and not ejected."""
        return self._pool.get_available_roots()

    def get_counts(self) -> CallCounts:
        return self._policy.get_counts()

    async def _wait_until_ready(self, root_count: int = 1, timeout_s: float = 10) -> None:
        """Waits until `root_count` roots are available. An earlier call also connects, but within its own deadline."""
        self._pool.check_usable()
        end_time = time.monotonic() + timeout_s
        while (available_count := len(self.get_available_roots())) < root_count:
            if time.monotonic() >= end_time:
                raise TrimfanError(
                    grpc.StatusCode.UNAVAILABLE,
                    f"{available_count} of root_count={root_count} roots are ready after timeout_s={timeout_s}:"
                    f" {self._pool.describe_failure()}",
                )
            await self._waiter_class.sleep(0.005)

    async def _score(
        self,
        user_id: int | np.integer[Any],
        candidate_ids: ArrayLike,
        *,
        features: "Table | None" = None,
        deadline_ms: int = 120,
        partitions: str | Iterable[str] = (),
        models: str | Iterable[str] = (),
        outputs: str | Iterable[str] = (),
        ranking: Ranking | None = None,
        client_request_id: str | None = None,
        debug: bool = False,
        metadata: Iterable[tuple[str, str | bytes]] = (),
    ) -> ScoreResponse:
        """Scores one user's candidates within `deadline_ms`. docs/api.md describes the parameters.

        `features` has one value for a user or context feature, and one per candidate for any other. Every attempt sends
        `metadata`, such as `traceparent`. A missing partition or an unscored candidate is not an error.
        """
        start_time = time.monotonic()
        self._pool.check_usable()
        deadline_ms = _convert_integer("deadline_ms", deadline_ms, 1, _MAX_DEADLINE_MS)
        ids = convert_integers(candidate_ids, "candidate_ids")
        partitions, models = _list_names(partitions), _list_names(models)
        request = _messages.ScoreRequest(
            user_id=_convert_integer("user_id", user_id, -(2**63), 2**63 - 1),
            candidate_ids=pack_array(ids, "<i8"),
            deadline_ms=deadline_ms,
            partitions=partitions,
            models=models,
            outputs=_list_names(outputs),
            client_request_id=client_request_id,
            debug=debug,
        )
        if ranking is not None:
            request.ranking.weights.update(ranking.weights)
            request.ranking.optional_models.extend(_list_names(ranking.optional_models))
            request.ranking.omit_scores = ranking.omit_scores
            if ranking.top_k is not None:
                request.ranking.top_k = _convert_integer("top_k", ranking.top_k, 1, 2**31 - 1)
        if features is not None:
            for name, values in features.items():
                add_feature(request, name, values, len(ids))
        body = request.SerializeToString()
        return await HedgedCall(
            self._pool,
            self._policy,
            self._policy.record_request(frozenset(partitions + models), deadline_ms, len(body)),
            self._waiter_class(),
            Call("/trimfan.v1.Scoring/Score", [*self._metadata, *metadata]),
            body,
            start_time,
            deadline_ms / 1000,
        ).run()

    async def _write_features(
        self,
        scope: Scope,
        rows: Table,
        *,
        id_column: str = "id",
        groups: str | Iterable[str] = (),
        event_time: EventTime | None = None,
        event_time_column: str | None = None,
        ttl_s: int | None = None,
        ttl_from_event_time: bool = False,
        rows_per_second: float | None = _ROWS_PER_SECOND,
        timeout_s: float = _WRITE_TIMEOUT_S,
    ) -> WriteResult:
        """Replaces whole `groups` of each row's entity. Every column but the ID and the event time is a feature.

        `timeout_s` applies to each chunk of rows, with its retries. `rows_per_second=None` removes the rate limit.
        """
        template = _messages.WriteFeaturesRequest(
            groups=_list_names(groups), ttl_s=ttl_s, ttl_from_event_time=ttl_from_event_time
        )
        encoder = await self._waiter_class.run_blocking(
            lambda: RowEncoder(template, scope, rows, id_column, event_time, event_time_column)
        )
        chunks = await self._send_rows("WriteFeatures", encoder, _MAX_CHUNK_ROWS, rows_per_second, timeout_s)
        return _collect_write_result(chunks)

    async def _update_features(
        self,
        scope: Scope,
        rows: Table,
        *,
        id_column: str = "id",
        groups: str | Iterable[str] = (),
        event_time: EventTime | None = None,
        event_time_column: str | None = None,
        ttl_s: int | None = None,
        create_missing: bool = False,
        set_nulls: bool = False,
        rows_per_second: float | None = _ROWS_PER_SECOND,
        timeout_s: float = _WRITE_TIMEOUT_S,
    ) -> WriteResult:
        """Like `write_features`, but changes only the features in `rows`. A null is an error unless `set_nulls`."""
        template = _messages.WriteFeaturesRequest(
            groups=_list_names(groups), ttl_s=ttl_s, create_missing=create_missing
        )
        encoder = await self._waiter_class.run_blocking(
            lambda: RowEncoder(template, scope, rows, id_column, event_time, event_time_column, allows_nulls=set_nulls)
        )
        max_chunk_rows = max(1, min(_MAX_CHUNK_ROWS, _MAX_UPDATED_VALUES // max(1, len(encoder.columns))))
        chunks = await self._send_rows("UpdateFeatures", encoder, max_chunk_rows, rows_per_second, timeout_s)
        return _collect_write_result(chunks)

    async def _delete_entities(
        self,
        scope: Scope,
        ids: ArrayLike,
        *,
        event_time: EventTime | None = None,
        rows_per_second: float | None = _ROWS_PER_SECOND,
        timeout_s: float = _WRITE_TIMEOUT_S,
    ) -> DeleteResult:
        """Removes every feature of each entity. An unknown ID is not an error."""
        template = _messages.DeleteEntitiesRequest()
        encoder = await self._waiter_class.run_blocking(
            lambda: RowEncoder(template, scope, {"id": convert_integers(ids, "ids")}, "id", event_time, None)
        )
        chunks = await self._send_rows("DeleteEntities", encoder, _MAX_CHUNK_ROWS, rows_per_second, timeout_s)
        responses = [(start, _messages.DeleteEntitiesResponse.FromString(body)) for start, body in chunks]
        return DeleteResult(sum(response.deleted_count for _, response in responses), _list_skipped_rows(responses))

    async def _close(self) -> None:
        """Fails the calls in progress, and closes the connections."""
        await self._waiter_class.run_blocking(self._pool.close)

    async def _send_rows(
        self, method: str, encoder: RowEncoder, max_chunk_rows: int, rows_per_second: float | None, timeout_s: float
    ) -> list[tuple[int, bytes]]:
        self._pool.check_usable()
        _check_positive("timeout_s", timeout_s)
        if rows_per_second is not None:
            _check_positive("rows_per_second", rows_per_second)
        call = Call(f"/trimfan.v1.Features/{method}", self._metadata)
        writer = ChunkWriter(self._pool, self._waiter_class, call, encoder.has_event_times, timeout_s, rows_per_second)
        return await writer.write_rows(len(encoder.ids), max_chunk_rows, encoder.encode_rows)


class Client(_BaseClient):
    """Sends each call to one of several roots, so that a slow, paused or dead root costs no response.

    Thread-safe; one instance serves a whole process. A failed call raises TrimfanError.
    """

    _waiter_class = ThreadWaiter

    score = make_blocking(_BaseClient._score)
    write_features = make_blocking(_BaseClient._write_features)
    update_features = make_blocking(_BaseClient._update_features)
    delete_entities = make_blocking(_BaseClient._delete_entities)
    wait_until_ready = make_blocking(_BaseClient._wait_until_ready)
    close = make_blocking(_BaseClient._close)

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class AsyncClient(_BaseClient):
    """`Client` for asyncio. It belongs to no event loop, and cancelling a task cancels its call."""

    _waiter_class = AsyncioWaiter

    score = _BaseClient._score
    write_features = _BaseClient._write_features
    update_features = _BaseClient._update_features
    delete_entities = _BaseClient._delete_entities
    wait_until_ready = _BaseClient._wait_until_ready
    close = _BaseClient._close

    async def __aenter__(self) -> "AsyncClient":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()


def _list_names(names: str | Iterable[str]) -> list[str]:
    return [names] if isinstance(names, str) else list(names)


def _check_positive(name: str, value: float) -> None:
    if not 0 < value < math.inf:
        raise ValueError(f"{name}={value!r}, expected a finite number above 0")


def _convert_integer(name: str, value: Any, minimum: int, maximum: int) -> int:
    if isinstance(value, bool) or not isinstance(value, int | np.integer) or not minimum <= int(value) <= maximum:
        raise ValueError(f"{name}={value!r}, expected an integer from {minimum} to {maximum}")
    return int(value)


def _collect_write_result(chunks: list[tuple[int, bytes]]) -> WriteResult:
    responses = [(start, _messages.WriteFeaturesResponse.FromString(body)) for start, body in chunks]
    revisions = unpack_array([part for _, response in responses for part in response.revisions], "<i8")
    return WriteResult(revisions, _list_skipped_rows(responses))


def _list_skipped_rows(responses: list[tuple[int, Any]]) -> list[SkippedRow]:
    return [
        SkippedRow(start + row.index, row.id, row.reason, row.group)
        for start, response in responses
        for row in response.skipped
    ]
