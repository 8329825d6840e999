import logging
import os
import random
import socket
import threading
import time
from collections.abc import Callable, Collection, Iterable

import grpc

from trimfan._balancing import RootLoad, choose_connection_count, select_root
from trimfan._connection import HEALTH_METHOD, PROBE_TIMEOUT_S, Address, Call, Connection
from trimfan._errors import TrimfanError

_LOGGER = logging.getLogger("trimfan")


class Root:
    def __init__(self, address: Address, connection_count: int, credentials: grpc.ChannelCredentials | None) -> None:
        self.address = address
        self.load = RootLoad(time.monotonic())
        self.connections = [Connection(address, self.load, credentials) for _ in range(connection_count)]

    def count_open_calls(self) -> int:
        return sum([connection.open_call_count for connection in self.connections])

    def request_report(self) -> None:
        random.choice(self.connections).start_attempt(Call(HEALTH_METHOD), b"", PROBE_TIMEOUT_S, lambda _: None)

    def close(self) -> None:
        for connection in self.connections:
            connection.close()


class RootPool:
    """The current roots: follows discovery, and selects the connection for each attempt. Thread-safe."""

    def __init__(
        self,
        list_targets: Callable[[], Iterable[str]],
        interval_s: float,
        connections_per_root: int | None,
        credentials: grpc.ChannelCredentials | None,
    ) -> None:
        self._list_targets = list_targets
        self._connections_per_root = connections_per_root
        self._credentials = credentials
        self._process_id = os.getpid()
        self._addresses_by_target: dict[str, list[Address]] = {}
        self._discovery_error = "discovery returned no target"
        self._closing = threading.Event()
        # Guards the changes of the two lists.
        self._lock = threading.Lock()
        self._roots: list[Root] = []
        self._draining_roots: list[Root] = []
        self._discover_roots()
        threading.Thread(target=self._run_discovery, args=[interval_s], name="trimfan-discovery", daemon=True).start()

    def select_first_connection(self) -> Connection:
        """With no connection available, returns any, since that one may have recovered."""
        self.check_usable()
        connection = (
            self.select_connection((), accepts_any_root=True)
            or self._select_among(lambda _: True, lambda connection: connection.probe_error is None)
            or self._select_among(lambda _: True, lambda _: True)
        )
        if connection is None:
            raise TrimfanError(grpc.StatusCode.UNAVAILABLE, f"no root is known: {self._discovery_error}")
        return connection

    def select_connection(self, used: Collection[Connection], accepts_any_root: bool) -> Connection | None:
        """Returns an available connection that is not in `used`, of another root if there is one.

        `accepts_any_root` says whether a root that is overloaded, ejected or already used is acceptable.
        """
        now = time.monotonic()
        used_loads = [connection.load for connection in used]

        def is_preferred(root: Root) -> bool:
            load = root.load
            return (
                load not in used_loads and not load.is_ejected(now) and (accepts_any_root or not load.is_overloaded())
            )

        def is_usable(connection: Connection) -> bool:
            return connection.is_available and connection not in used

        selected = self._select_among(is_preferred, is_usable)
        if selected is None and accepts_any_root:
            return self._select_among(lambda _: True, is_usable)
        return selected

    def eject_silent_connections(self, address: Address, since_time: float) -> None:
        for root in self._roots:
            if root.address == address:
                for connection in root.connections:
                    connection.eject_if_silent(since_time)

    def get_available_roots(self) -> list[str]:
        now = time.monotonic()
        return sorted(
            str(root.address)
            for root in self._roots
            if not root.load.is_ejected(now) and any(connection.is_available for connection in root.connections)
        )

    def describe_failure(self) -> str:
        """Returns why a root is not available."""
        for root in self._roots:
            for connection in root.connections:
                if error := connection.probe_error:
                    return f"root {root.address}: {error}"
        return f"{len(self._roots)} are known" if self._roots else self._discovery_error

    def check_usable(self) -> None:
        if os.getpid() != self._process_id:
            raise RuntimeError("the client was created before a fork; create one in each process")
        if self._closing.is_set():
            raise RuntimeError("the client is closed")

    def close_soon(self) -> None:
        """Lets the discovery thread close the connections. A finalizer may run under any lock, so it cannot."""
        if os.getpid() == self._process_id:
            self._closing.set()

    def close(self) -> None:
        # After a fork, the connections and the state of their locks are the parent's.
        if os.getpid() != self._process_id:
            return
        self._closing.set()
        with self._lock:
            for root in self._roots + self._draining_roots:
                root.close()
            self._roots, self._draining_roots = [], []

    def _select_among(
        self, root_filter: Callable[[Root], bool], connection_filter: Callable[[Connection], bool]
    ) -> Connection | None:
        root = select_root(
            self._roots,
            lambda root: root_filter(root) and any(map(connection_filter, root.connections)),
            time.monotonic(),
        )
        if root is None:
            return None
        return min(
            root.connections,
            key=lambda connection: (not connection_filter(connection), connection.open_call_count, random.random()),
        )

    def _run_discovery(self, interval_s: float) -> None:
        while not self._closing.wait(interval_s):
            try:
                self._discover_roots()
            except Exception:
                _LOGGER.exception("discovery failed, so the roots stay the same")
        self.close()

    def _discover_roots(self) -> None:
        self._addresses_by_target = {target: self._resolve_target(target) for target in self._list_targets()}
        addresses = {address for addresses in self._addresses_by_target.values() for address in addresses}
        with self._lock:
            # An empty answer is more likely a failure of discovery than of every root.
            if not addresses or self._closing.is_set():
                return
            # A root drains for at least one interval, because a call may have selected it and not yet started.
            for root in [root for root in self._draining_roots if not root.count_open_calls()]:
                self._draining_roots.remove(root)
                root.close()
            previous = {root.address: root for root in self._roots}
            connection_count = self._connections_per_root or choose_connection_count(len(addresses))
            self._roots = [
                previous.get(address) or Root(address, connection_count, self._credentials) for address in addresses
            ]
            self._draining_roots += [root for address, root in previous.items() if address not in addresses]

    def _resolve_target(self, target: str) -> list[Address]:
        """A target that fails to resolve keeps its last addresses."""
        host, _, port = target.rpartition(":")
        is_bracketed = host.startswith("[") and host.endswith("]")
        if not host or (":" in host and not is_bracketed) or not port.isdecimal() or not 0 < int(port) < 65536:
            raise ValueError(f"target {target!r} is not HOST:PORT")
        try:
            entries = socket.getaddrinfo(host.strip("[]"), port, type=socket.SOCK_STREAM)
        except OSError as error:
            self._discovery_error = f"cannot resolve target {target}: {error}"
            _LOGGER.warning("%s", self._discovery_error)
            return self._addresses_by_target.get(target, [])
        return [Address(str(entry[4][0]), int(port), target) for entry in entries]
