"""Which root gets an attempt, and when a call may have another. It follows the Java client, and does no I/O.

Times are in seconds of time.monotonic(). The estimates have no lock, since a lost sample is harmless.
"""

import enum
import functools
import math
import random
import threading
from collections import deque
from collections.abc import Callable, Hashable, Mapping, Sequence
from dataclasses import dataclass
from typing import Protocol, TypeVar

_DELAY_HEADER = "trimfan-delay-us"
_REPORT_INTERVAL_S = 2.0

# Latencies are scaled as if every call had this deadline, so that slow calls with long deadlines do not count.
_REFERENCE_DEADLINE_S = 0.120
_HARMLESS_DEADLINE_SHARE = 1 / 3
_DELAY_TIME_CONSTANT_S = 1.0
# The mean delay always includes this many samples of 0, which limits the effect of a few real ones.
_ZERO_SAMPLE_COUNT = 4

_REFUSAL_WINDOW = 64
# A root that refuses has few open calls. Refusing 1 call in 16 doubles its cost.
_REFUSAL_COST_FACTOR = 16
_OVERLOADED_REFUSAL_SHARE = 0.2

# A root that is cut off from its leaves or its store passes health checks, and answers quickly but without scores.
_STRIKES_FOR_EJECTION = 3
_EJECTION_DURATION_S = 1.0

_DRAW_COUNT = 16
_MIN_THRESHOLD_S = 0.005
_THRESHOLD_FACTOR = 2
_COST_EXPONENT = 4

# The slower calls are a little fewer than the budget allows, so that it keeps savings for a slow root.
_SLOW_QUANTILE = 0.97
# A later hedge would rarely end in time.
_MAX_SLOW_DEADLINE_SHARE = 2 / 3
_HEDGE_DURATION_QUANTILE = 0.25
_MAX_LATENCY_COUNT = 1024
_SIZE_WINDOW = 4096
_MAX_CALL_CLASS_COUNT = 256
# Covers everything that is in flight to a root when it fails.
_MAX_SAVED_ATTEMPTS = 256


class RootLoad:
    """What the client knows of one root's speed: the root's own report, and the outcomes of the client's calls."""

    def __init__(self, now: float) -> None:
        self._reported_delay_s = 0.0
        self._report_time = now
        # A decaying mean, which covers the network, and roots that do not report.
        self._delay_sum_s = 0.0
        self._sample_count = 0.0
        self._sample_time = now
        self._refusal_share = 0.0
        self._strike_count = 0
        self._ejection_end_time = now

    def record_report(self, headers: Mapping[str, str], now: float) -> None:
        value = headers.get(_DELAY_HEADER, "")
        self._reported_delay_s = int(value) / 1e6 if value.isdecimal() else 0.0
        self._report_time = now

    def try_start_report(self, now: float) -> bool:
        """Returns whether the report is old enough to ask for another, and if so counts it as asked."""
        is_due = now - self._report_time >= _REPORT_INTERVAL_S
        if is_due:
            self._report_time = now
        return is_due

    def record_latency(self, deadline_share: float, now: float) -> None:
        """Records a response, or the age of an unanswered attempt. A bad answer counts as the whole deadline."""
        excess_s = max(0, min(1, deadline_share) - _HARMLESS_DEADLINE_SHARE) * _REFERENCE_DEADLINE_S
        decay = self._compute_decay(now)
        self._delay_sum_s = self._delay_sum_s * decay + excess_s
        self._sample_count = self._sample_count * decay + 1
        self._sample_time = now

    def record_admission(self, is_admitted: bool) -> None:
        self._refusal_share += ((0 if is_admitted else 1) - self._refusal_share) / _REFUSAL_WINDOW

    def add_strike(self, now: float) -> None:
        """Records that this root's response was degraded, and another root's to the same request was better."""
        self._strike_count += 1
        if self._strike_count >= _STRIKES_FOR_EJECTION:
            self._ejection_end_time = now + _EJECTION_DURATION_S

    def clear_strikes(self) -> None:
        self._strike_count = 0

    def is_ejected(self, now: float) -> bool:
        return now < self._ejection_end_time

    def is_overloaded(self) -> bool:
        """Returns whether this root has lately refused so much that another attempt would only add to its load."""
        return self._refusal_share > _OVERLOADED_REFUSAL_SHARE

    def compute_delay_s(self, now: float) -> float:
        if not self._delay_sum_s:
            return self._reported_delay_s
        decay = self._compute_decay(now)
        observed_s = self._delay_sum_s * decay / (self._sample_count * decay + _ZERO_SAMPLE_COUNT)
        return max(self._reported_delay_s, observed_s)

    def compute_load_factor(self, open_call_count: int) -> float:
        return (1 + open_call_count) * (1 + _REFUSAL_COST_FACTOR * self._refusal_share)

    def _compute_decay(self, now: float) -> float:
        return math.exp(min(0, self._sample_time - now) / _DELAY_TIME_CONSTANT_S)


class Peer(Protocol):
    load: RootLoad

    def count_open_calls(self) -> int: ...

    def request_report(self) -> None: ...


P = TypeVar("P", bound=Peer)


def select_root(roots: Sequence[P], is_eligible: Callable[[P], bool], now: float) -> P | None:
    """Draws up to 16 eligible roots, and takes one with a probability inverse to its cost.

    The cost is nearly constant up to a threshold of delay, so that clients do not herd to the best root, and rises
    steeply above it. The threshold follows the faster roots' delay, so those are never avoided, however slow all are.
    """
    remaining = list(roots)
    drawn: list[P] = []
    while remaining and len(drawn) < _DRAW_COUNT:
        root = remaining.pop(int(random.random() * len(remaining)))
        if is_eligible(root):
            drawn.append(root)
    if not drawn:
        return None
    delays = [root.load.compute_delay_s(now) for root in drawn]
    threshold_s = max(_MIN_THRESHOLD_S, _THRESHOLD_FACTOR * sorted(delays)[len(delays) // 4])
    weights = []
    for root, delay_s in zip(drawn, delays, strict=True):
        delay_cost = 1 + (delay_s / threshold_s) ** _COST_EXPONENT
        weights.append(1 / (delay_cost * root.load.compute_load_factor(root.count_open_calls())))
        # An avoided root gets few calls, so it needs a health check to show its recovery.
        if delay_s > threshold_s and root.load.try_start_report(now):
            root.request_report()
    return random.choices(drawn, weights)[0]


def choose_connection_count(root_count: int) -> int:
    """A network delays single connections, so a hedge needs others. With many roots, it finds them there."""
    return max(1, min(4, 32 // root_count))


class LatencyWindow:
    """The latest latencies of comparable calls."""

    def __init__(self) -> None:
        self._samples: deque[float] = deque(maxlen=_MAX_LATENCY_COUNT)

    def add_sample(self, latency_s: float) -> None:
        self._samples.append(latency_s)

    def compute_slow_age_s(self, deadline_s: float, random_fraction: float) -> float:
        """Returns the age from which an attempt is unusually slow.

        If many calls are near their deadline, `random_fraction` selects the slow ones, which keeps their share.
        """
        quantile_s = self._compute_quantile_s(_SLOW_QUANTILE)
        useful_age_s = _MAX_SLOW_DEADLINE_SHARE * deadline_s
        if quantile_s <= useful_age_s:
            return quantile_s
        late_share = sum(sample > useful_age_s for sample in self._samples) / len(self._samples)
        return useful_age_s if random_fraction * late_share < 1 - _SLOW_QUANTILE else quantile_s

    def is_hedge_likely_to_end(self, remaining_s: float) -> bool:
        """When all roots are slow, hedges would end after the deadline, and only add load."""
        return self._compute_quantile_s(_HEDGE_DURATION_QUANTILE) < remaining_s

    def _compute_quantile_s(self, quantile: float) -> float:
        """Returns 0 before the first sample. Only a call that is already slow needs this."""
        samples = sorted(self._samples)
        return samples[int(quantile * len(samples))] if samples else 0


class Reason(enum.Enum):
    """Why a call needs another attempt."""

    SLOW = enum.auto()
    # The connection does not even answer a health check.
    STALLED = enum.auto()
    UNAVAILABLE = enum.auto()
    REFUSED = enum.auto()
    # A root answered, but with an internal error or a degraded response.
    BAD_ANSWER = enum.auto()


@dataclass(frozen=True)
class CallCounts:
    """Totals of a client's scoring calls. `denied_count` is the calls to which a budget denied an attempt."""

    request_count: int
    hedge_count: int
    retry_count: int
    denied_count: int


@dataclass
class _Budget:
    attempts_per_request: float
    saved_attempts: float


class RetryPolicy:
    """An attempt sends the request to all leaves again, so each cause has a budget, which no other can exhaust."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._slow_budget = _Budget(0.04, 64)
        self._bad_answer_budget = _Budget(0.02, 16)
        self._failure_budget = _Budget(0.2, 256)
        self._request_count = self._hedge_count = self._retry_count = self._denied_count = 0
        self._mean_byte_count = 0.0
        self._get_window = functools.lru_cache(_MAX_CALL_CLASS_COUNT)(lambda _: LatencyWindow())

    def record_request(self, target_names: Hashable, deadline_ms: int, byte_count: int) -> LatencyWindow:
        """Returns the latencies of the calls with the same models and partitions, and a similar deadline."""
        with self._lock:
            self._request_count += 1
            self._mean_byte_count += (byte_count - self._mean_byte_count) / min(self._request_count, _SIZE_WINDOW)
            for budget in (self._slow_budget, self._bad_answer_budget, self._failure_budget):
                budget.saved_attempts = min(_MAX_SAVED_ATTEMPTS, budget.saved_attempts + budget.attempts_per_request)
        return self._get_window((target_names, deadline_ms.bit_length()))

    def try_acquire_attempt(self, reason: Reason, byte_count: int) -> bool:
        # A refused attempt reached no leaf, so the next one is free.
        budget = {Reason.SLOW: self._slow_budget, Reason.BAD_ANSWER: self._bad_answer_budget, Reason.REFUSED: None}.get(
            reason, self._failure_budget
        )
        with self._lock:
            if budget is not None:
                # Large requests are the slow ones, so a budget of calls alone would not bound the leaves' bytes.
                cost = max(1, byte_count / self._mean_byte_count) if reason == Reason.SLOW else 1
                if budget.saved_attempts < cost:
                    return False
                budget.saved_attempts -= cost
            if reason in (Reason.SLOW, Reason.STALLED):
                self._hedge_count += 1
            else:
                self._retry_count += 1
        return True

    def record_denial(self) -> None:
        with self._lock:
            self._denied_count += 1

    def get_counts(self) -> CallCounts:
        with self._lock:
            return CallCounts(self._request_count, self._hedge_count, self._retry_count, self._denied_count)
