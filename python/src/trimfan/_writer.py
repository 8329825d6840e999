"""Sends the rows of a write, update or deletion in chunks, one at a time, so that they apply in their order."""

import functools
import random
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

import grpc
import numpy as np
from numpy.typing import NDArray

from trimfan._connection import HEALTH_METHOD, PROBE_TIMEOUT_S, Call, Connection, Outcome
from trimfan._errors import TrimfanError, WriteError
from trimfan._pool import RootPool
from trimfan._waiting import Waiter

# A root takes 16 MiB, but only if the upload ends within 5 s.
_TARGET_CHUNK_BYTES = 2 << 20
_SAMPLE_ROW_COUNT = 64
_MIN_BACKOFF_S = 0.02
_MAX_BACKOFF_S = 1.0


class SkippedRow(NamedTuple):
    """A row, or one group of it, that changed nothing. `row_index` is its position in the input."""

    row_index: int
    id: int
    reason: str
    group: str


@dataclass(frozen=True, eq=False)
class WriteResult:
    """`revisions` has each row's new revision, or 0 if the row changed nothing."""

    revisions: NDArray[np.int64]
    skipped: list[SkippedRow]


@dataclass(frozen=True)
class DeleteResult:
    """`deleted_count` is the number of entities that existed. It omits those that a repeated attempt had deleted."""

    deleted_count: int
    skipped: list[SkippedRow]


@dataclass
class ChunkWriter:
    pool: RootPool
    waiter_class: type[Waiter]
    call: Call
    has_event_times: bool
    timeout_s: float
    rows_per_second: float | None

    async def write_rows(
        self, row_count: int, max_chunk_rows: int, encode_rows: Callable[[int, int], bytes]
    ) -> list[tuple[int, bytes]]:
        """Returns each chunk's first row index and response. `encode_rows` takes a start and an end index."""
        if self.rows_per_second is not None:
            max_chunk_rows = max(1, int(min(max_chunk_rows, self.rows_per_second)))
        responses = []
        start = 0
        next_send_time = 0.0
        # The size of a sample gives the row count of the first chunk.
        chunk_rows, is_sample = min(max_chunk_rows, _SAMPLE_ROW_COUNT), True
        while start < row_count:
            end = min(row_count, start + chunk_rows)
            try:
                body = await self.waiter_class.run_blocking(functools.partial(encode_rows, start, end))
                chunk_rows = max(1, min(max_chunk_rows, (end - start) * _TARGET_CHUNK_BYTES // len(body)))
                if (is_sample and end < row_count) or (len(body) > 2 * _TARGET_CHUNK_BYTES and end - start > 1):
                    is_sample = False
                    continue
                await self.waiter_class.sleep(next_send_time - time.monotonic())
                send_time = time.monotonic()
                outcome = await self._send_chunk(body)
                if outcome.is_too_large and end - start > 1:
                    chunk_rows = max_chunk_rows = (end - start) // 2
                    continue
                if outcome.code != grpc.StatusCode.OK:
                    raise outcome.create_error()
            except ValueError as error:
                raise _create_write_error(grpc.StatusCode.INVALID_ARGUMENT, str(error), start, end) from None
            except TrimfanError as error:
                raise _create_write_error(error.code, error.message, start, end) from None
            responses.append((start, outcome.body))
            if self.rows_per_second is not None:
                next_send_time = send_time + (end - start) / self.rows_per_second
            start = end
        return responses

    async def _send_chunk(self, body: bytes) -> Outcome:
        end_time = time.monotonic() + self.timeout_s
        backoff_s = _MIN_BACKOFF_S
        while True:
            connection = self.pool.select_first_connection()
            # A chunk without event times cannot leave a paused root, so it goes only to one that has just answered.
            outcome = await self._check_health(connection, end_time)
            if outcome.code == grpc.StatusCode.OK:
                outcome = await self._run_attempt(connection, body, end_time)
            is_retryable = outcome.code == grpc.StatusCode.UNAVAILABLE or outcome.is_refusal
            if not is_retryable or time.monotonic() + backoff_s >= end_time:
                return outcome
            await self.waiter_class.sleep(random.uniform(backoff_s / 2, backoff_s))
            backoff_s = min(_MAX_BACKOFF_S, 2 * backoff_s)

    async def _run_attempt(self, connection: Connection, body: bytes, end_time: float) -> Outcome:
        waiter = self.waiter_class()
        attempt = connection.start_attempt(self.call, body, end_time - time.monotonic(), waiter.deliver_outcome)
        try:
            while (outcome := await waiter.receive_outcome(PROBE_TIMEOUT_S)) is None:
                # A paused root may apply the chunk when it resumes, and undo a later change unless events order them.
                if self.has_event_times:
                    health = await self._check_health(connection, end_time)
                    if health.code != grpc.StatusCode.OK:
                        return await waiter.receive_outcome(0) or health
            return outcome
        finally:
            attempt.cancel()

    async def _check_health(self, connection: Connection, end_time: float) -> Outcome:
        waiter = self.waiter_class()
        timeout_s = min(PROBE_TIMEOUT_S, end_time - time.monotonic())
        connection.start_attempt(Call(HEALTH_METHOD), b"", timeout_s, waiter.deliver_outcome)
        while (outcome := await waiter.receive_outcome(PROBE_TIMEOUT_S)) is None:
            pass
        if outcome.is_healthy:
            return outcome._replace(code=grpc.StatusCode.OK)
        connection.eject()
        return outcome._replace(
            code=grpc.StatusCode.UNAVAILABLE, message=f"the health check failed: {outcome.message or 'not serving'}"
        )


def _create_write_error(code: grpc.StatusCode, message: str, start: int, end: int) -> WriteError:
    if start:
        message = f"the first {start} rows are acknowledged, and the chunk of the next {end - start} failed: {message}"
    return WriteError(code, message, start)
