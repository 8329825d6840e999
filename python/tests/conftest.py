import asyncio
import inspect
import random
import time
from collections.abc import Callable, Iterator
from typing import Any

import pytest
from fake_root import TIMEOUT_S, FakeRoot

import trimfan


def wait_until(condition: Callable[[], object]) -> None:
    end_time = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < end_time, "the condition did not become true"
        time.sleep(0.01)


class AsyncClientAdapter:
    """Gives AsyncClient the interface of Client, so that each test covers both."""

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        self._client = trimfan.AsyncClient(*args, **kwargs)

    def __getattr__(self, name: str) -> Any:
        method = getattr(self._client, name)
        if not inspect.iscoroutinefunction(method):
            return method
        return lambda *args, **kwargs: asyncio.run(method(*args, **kwargs))


@pytest.fixture(autouse=True)
def seed_random() -> None:
    random.seed(1)


@pytest.fixture(params=[trimfan.Client, AsyncClientAdapter], ids=["sync", "asyncio"])
def create_client(request: pytest.FixtureRequest) -> Iterator[Callable[..., Any]]:
    clients = []

    def create(*args: Any, **kwargs: Any) -> Any:
        clients.append(request.param(*args, **kwargs))
        return clients[-1]

    yield create
    for client in clients:
        client.close()


@pytest.fixture
def roots() -> Iterator[list[FakeRoot]]:
    servers = [FakeRoot(), FakeRoot()]
    yield servers
    for server in servers:
        server.stop()


@pytest.fixture
def client(create_client: Callable[..., Any], roots: list[FakeRoot]) -> Any:
    """A client that is connected to both fake roots."""
    connected = create_client([root.address for root in roots])
    connected.wait_until_ready(2, TIMEOUT_S)
    return connected
