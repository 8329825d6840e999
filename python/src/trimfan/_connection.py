import ipaddress
import threading
import time
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import grpc

from trimfan._balancing import RootLoad
from trimfan._errors import TrimfanError

HEALTH_METHOD = "/grpc.health.v1.Health/Check"
PROBE_TIMEOUT_S = 2.0
_PROBE_INTERVAL_S = 0.25
# A serialized HealthCheckResponse with the status SERVING.
_SERVING = b"\x08\x01"

_CHANNEL_OPTIONS = [
    # By default, channels to one address share a connection.
    ("grpc.use_local_subchannel_pool", 1),
    # A root asks its clients to reconnect now and then. This policy does so at once, and not during the next call.
    ("grpc.lb_policy_name", "round_robin"),
    # By default, a restarted root stays unused for up to 2 minutes.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 500),
    ("grpc.max_receive_message_length", -1),
    # no_proxy cannot match a name that this client has already resolved.
    ("grpc.enable_http_proxy", 0),
]


class Address(NamedTuple):
    ip: str
    port: int
    # The HOST:PORT that resolved to this address, against which TLS verifies the root.
    target: str

    def __str__(self) -> str:
        return f"[{self.ip}]:{self.port}" if ":" in self.ip else f"{self.ip}:{self.port}"


class Call(NamedTuple):
    method: str
    metadata: Sequence[tuple[str, str | bytes]] = ()


class Attempt:
    """One gRPC call."""

    def __init__(self, connection: "Connection") -> None:
        self.connection = connection
        self.start_time = time.monotonic()
        self.future: Any = None

    def cancel(self) -> None:
        if (future := self.future) is not None:
            future.cancel()


class Outcome(NamedTuple):
    attempt: Attempt
    end_time: float
    code: grpc.StatusCode
    message: str = ""
    body: bytes = b""
    # A request that is too large has the status code of an overloaded root.
    is_too_large: bool = False

    @property
    def is_refusal(self) -> bool:
        return self.code == grpc.StatusCode.RESOURCE_EXHAUSTED and not self.is_too_large

    @property
    def is_healthy(self) -> bool:
        """For a health check, which a proxy in front of the root may not pass on."""
        return self.body == _SERVING or self.code == grpc.StatusCode.UNIMPLEMENTED

    def create_error(self) -> TrimfanError:
        return TrimfanError(self.code, f"{self.message} (root {self.attempt.connection.address})")


class Connection:
    """One HTTP/2 connection to a root. Thread-safe.

    It is ejected when it fails a call or falls silent, and returns when it answers a health check. That check waits in
    line behind whatever stalled, so it ends with the stall.
    """

    def __init__(self, address: Address, load: RootLoad, credentials: grpc.ChannelCredentials | None) -> None:
        self.address = address
        self.load = load
        self.open_call_count = 0
        # While this is false, exactly one health check is in progress or scheduled.
        self.is_available = False
        # Why the last health check failed. None if it passed or is unanswered so far.
        self.probe_error: str | None = None
        self._credentials = credentials
        # Guards the changes of open_call_count, is_available and _channel.
        self._lock = threading.Lock()
        self._channel: grpc.Channel | None = self._open_channel()
        self._last_response_time = time.monotonic()
        self._send_probe()

    def start_attempt(self, call: Call, body: bytes, timeout_s: float, listener: Callable[[Outcome], None]) -> Attempt:
        """Calls `listener` once, on any thread."""
        attempt = Attempt(self)
        with self._lock:
            if self._channel is not None:
                attempt.future = self._channel.unary_unary(call.method).future(
                    body, timeout=max(0, timeout_s), metadata=call.metadata
                )
                self.open_call_count += 1
        if attempt.future is None:
            listener(Outcome(attempt, time.monotonic(), grpc.StatusCode.UNAVAILABLE, "the connection is closed"))
        else:
            attempt.future.add_done_callback(lambda future: listener(self._finish_attempt(attempt, future)))
        return attempt

    def eject(self) -> None:
        with self._lock:
            was_available, self.is_available = self.is_available, False
        if was_available:
            self._send_probe()

    def eject_if_silent(self, since_time: float) -> None:
        if self._last_response_time < since_time:
            self.eject()

    def close(self) -> None:
        """Cancels the open calls."""
        with self._lock:
            channel, self._channel = self._channel, None
            self.is_available = False
        if channel is not None:
            channel.close()

    def _open_channel(self) -> grpc.Channel:
        target = f"ipv{ipaddress.ip_address(self.address.ip).version}:{self.address}"
        options = [*_CHANNEL_OPTIONS, ("grpc.default_authority", self.address.target)]
        if self._credentials is None:
            return grpc.insecure_channel(target, options)
        return grpc.secure_channel(target, self._credentials, options)

    def _finish_attempt(self, attempt: Attempt, future: Any) -> Outcome:
        now = time.monotonic()
        # The future refers to this attempt, and a cycle would keep the response until the next garbage collection.
        attempt.future = None
        with self._lock:
            self.open_call_count -= 1
        code = future.code()
        if code == grpc.StatusCode.OK:
            self._last_response_time = now
            self.load.record_report(dict(future.initial_metadata() or ()), now)
            return Outcome(attempt, now, code, body=future.result())
        trailers = dict(future.trailing_metadata() or ())
        if code == grpc.StatusCode.RESOURCE_EXHAUSTED:
            self._last_response_time = now
            self.load.record_report(trailers, now)
        elif code == grpc.StatusCode.UNAVAILABLE:
            self.eject()
        is_too_large = trailers.get("grpc-retry-pushback-ms") == "-1"
        return Outcome(attempt, now, code, future.details() or "", is_too_large=is_too_large)

    def _send_probe(self) -> None:
        if self._channel is not None:
            self.start_attempt(Call(HEALTH_METHOD), b"", PROBE_TIMEOUT_S, self._finish_probe)

    def _finish_probe(self, outcome: Outcome) -> None:
        if outcome.is_healthy:
            self.probe_error = None
            with self._lock:
                self.is_available = self._channel is not None
        elif self._channel is not None:
            self.probe_error = outcome.message or "the root is not serving"
            timer = threading.Timer(_PROBE_INTERVAL_S, self._repeat_probe, [outcome.code])
            timer.daemon = True
            timer.start()

    def _repeat_probe(self, last_code: grpc.StatusCode) -> None:
        # After a partition or a power loss, a new connection works long before TCP retransmits on the old one.
        old_channel = None
        with self._lock:
            if (
                last_code == grpc.StatusCode.DEADLINE_EXCEEDED
                and self._channel is not None
                and not self.open_call_count
            ):
                old_channel, self._channel = self._channel, self._open_channel()
        if old_channel is not None:
            old_channel.close()
        self._send_probe()
