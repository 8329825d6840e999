import random
import time

import grpc

from trimfan._balancing import LatencyWindow, Reason, RetryPolicy
from trimfan._connection import Attempt, Call, Connection, Outcome
from trimfan._errors import TrimfanError
from trimfan._pool import RootPool
from trimfan._response import ScoreResponse
from trimfan._waiting import Waiter

_MAX_ATTEMPT_COUNT = 3
_RETRY_REASONS = {
    grpc.StatusCode.UNAVAILABLE: Reason.UNAVAILABLE,
    grpc.StatusCode.RESOURCE_EXHAUSTED: Reason.REFUSED,
    grpc.StatusCode.INTERNAL: Reason.BAD_ANSWER,
    grpc.StatusCode.OK: Reason.BAD_ANSWER,
}

# The following are shares of the deadline.
_FIRST_CHECK_SHARE = 1 / 3
_CHECK_INTERVAL_SHARE = 1 / 12
# A connection that has delivered nothing for this long gets a health check.
_SILENCE_SHARE = 1 / 4
# A root needs the rest to answer with anything.
_LAST_ATTEMPT_SHARE = 3 / 4
# By then a degraded response is returned, if nothing better has arrived.
_FALLBACK_SHARE = 15 / 16


class HedgedCall:
    """The attempts of one scoring call.

    A further attempt starts when the others are slow, or when one fails in a way that another root may not. The first
    response that is not degraded wins, and the other attempts are cancelled.
    """

    def __init__(
        self,
        pool: RootPool,
        policy: RetryPolicy,
        latencies: LatencyWindow,
        waiter: Waiter,
        call: Call,
        body: bytes,
        start_time: float,
        deadline_s: float,
    ) -> None:
        self._pool = pool
        self._policy = policy
        self._latencies = latencies
        self._waiter = waiter
        self._call = call
        self._body = body
        self._start_time = start_time
        self._deadline_s = deadline_s
        self._random_fraction = random.random()
        self._attempts: list[Attempt] = []
        self._open_attempts: list[Attempt] = []
        self._degraded: list[tuple[Connection, ScoreResponse]] = []
        # When the latest attempt is next checked, and whether its connection was ejected at the previous check.
        self._check_time = start_time
        self._was_ejected = False
        self._is_denied = False

    async def run(self) -> ScoreResponse:
        try:
            self._start_attempt(self._pool.select_first_connection())
            return await self._wait_for_response()
        finally:
            for attempt in self._open_attempts:
                attempt.cancel()

    async def _wait_for_response(self) -> ScoreResponse:
        failure = None
        while self._open_attempts:
            is_check_due = not self._degraded and self._check_time < self._get_time(_LAST_ATTEMPT_SHARE)
            end_time = self._get_time(_FALLBACK_SHARE if self._degraded else 1)
            wake_time = self._check_time if is_check_due else end_time
            outcome = await self._waiter.receive_outcome(wake_time - time.monotonic())
            if outcome is None and is_check_due:
                self._check_latest_attempt()
                continue
            if outcome is None or outcome.code == grpc.StatusCode.DEADLINE_EXCEEDED:
                failure = None
                break
            self._open_attempts.remove(outcome.attempt)
            if response := self._record_outcome(outcome):
                return response
            failure = outcome
            reason = None if outcome.is_too_large else _RETRY_REASONS.get(outcome.code)
            if reason is None:
                break
            # The attempts that are older than the latest one have already been found slow.
            if outcome.attempt is self._attempts[-1] or not self._open_attempts:
                self._try_another_attempt(reason)
        return self._finish_call(failure)

    def _start_attempt(self, connection: Connection) -> None:
        timeout_s = self._get_time(1) - time.monotonic()
        attempt = connection.start_attempt(self._call, self._body, timeout_s, self._waiter.deliver_outcome)
        self._attempts.append(attempt)
        self._open_attempts.append(attempt)
        self._check_time = attempt.start_time + _FIRST_CHECK_SHARE * self._deadline_s
        self._was_ejected = False

    def _check_latest_attempt(self) -> None:
        """Hedges it if it is slow. It has stalled if a health check is unanswered since the previous check."""
        now = time.monotonic()
        attempt = self._open_attempts[-1]
        slow_time = attempt.start_time + self._latencies.compute_slow_age_s(self._deadline_s, self._random_fraction)
        if now < slow_time:
            self._check_time = slow_time
            return
        connection = attempt.connection
        silence_start_time = now - _SILENCE_SHARE * self._deadline_s
        connection.eject_if_silent(silence_start_time)
        is_ejected = not connection.is_available
        if is_ejected and not self._was_ejected:
            # If the root itself has stalled, none of its connections answers, so it gets no further calls.
            self._pool.eject_silent_connections(connection.address, silence_start_time)
        is_stalled = is_ejected and self._was_ejected
        self._was_ejected = is_ejected
        self._check_time = now + _CHECK_INTERVAL_SHARE * self._deadline_s
        if self._latencies.is_hedge_likely_to_end(self._get_time(1) - now):
            self._try_another_attempt(Reason.STALLED if is_stalled else Reason.SLOW)

    def _try_another_attempt(self, reason: Reason) -> None:
        if len(self._attempts) == _MAX_ATTEMPT_COUNT or time.monotonic() >= self._get_time(_LAST_ATTEMPT_SHARE):
            return
        # Unless the connection is at fault, the same root would give the same answer, and no sooner.
        connection = self._pool.select_connection(
            [attempt.connection for attempt in self._attempts],
            accepts_any_root=reason in (Reason.STALLED, Reason.UNAVAILABLE),
        )
        if connection is None:
            return
        if self._policy.try_acquire_attempt(reason, len(self._body)):
            self._start_attempt(connection)
        elif not self._is_denied:
            self._is_denied = True
            self._policy.record_denial()

    def _record_outcome(self, outcome: Outcome) -> ScoreResponse | None:
        """Returns the response if it wins."""
        connection, now = outcome.attempt.connection, outcome.end_time
        if outcome.code in (grpc.StatusCode.OK, grpc.StatusCode.RESOURCE_EXHAUSTED):
            connection.load.record_admission(not outcome.is_refusal)
        if outcome.code == grpc.StatusCode.OK:
            response = ScoreResponse(outcome.body)
            if not response._is_degraded():
                self._record_winner(outcome.attempt, now)
                return response
            self._degraded.append((connection, response))
        if _RETRY_REASONS.get(outcome.code) == Reason.BAD_ANSWER:
            connection.load.record_latency(1, now)
        return None

    def _record_winner(self, winner: Attempt, now: float) -> None:
        self._latencies.add_sample(now - winner.start_time)
        for connection, _ in self._degraded:
            connection.load.add_strike(now)
        winner.connection.load.clear_strikes()
        for attempt in [winner, *self._open_attempts]:
            if attempt.start_time <= winner.start_time:
                attempt.connection.load.record_latency((now - attempt.start_time) / self._deadline_s, now)

    def _finish_call(self, failure: Outcome | None) -> ScoreResponse:
        """Returns the best degraded response, or raises `failure`, which is None if the time has run out."""
        now = time.monotonic()
        if failure is None:
            for attempt in self._open_attempts:
                attempt.connection.load.record_latency((now - attempt.start_time) / self._deadline_s, now)
        if self._degraded:
            qualities = [response._measure_quality() for _, response in self._degraded]
            for (connection, _), quality in zip(self._degraded, qualities, strict=True):
                if quality < max(qualities):
                    connection.load.add_strike(now)
            return self._degraded[qualities.index(max(qualities))][1]
        if failure is not None:
            raise failure.create_error()
        roots = ", ".join(str(attempt.connection.address) for attempt in self._attempts)
        raise TrimfanError(
            grpc.StatusCode.DEADLINE_EXCEEDED,
            f"no response within deadline_ms={round(self._deadline_s * 1000)} from {roots}",
        )

    def _get_time(self, deadline_share: float) -> float:
        return self._start_time + deadline_share * self._deadline_s
