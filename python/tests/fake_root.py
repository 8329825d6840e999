"""A gRPC server that answers as a test scripts it."""

import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import grpc

from trimfan.v1 import scoring_pb2, scoring_pb2_grpc

TIMEOUT_S = 60
Handler = Callable[[Any, Any], Any]


def answer_completely(request: Any, context: Any) -> Any:
    result = scoring_pb2.PartitionResult(partition="p0", model="m", scores=request.candidate_ids)
    return scoring_pb2.ScoreResponse(complete=True, results=[result])


def acknowledge_write(request: Any, context: Any) -> Any:
    return scoring_pb2.WriteFeaturesResponse(revisions=[entity_id + 1 for entity_id in request.ids])


def fail_with(code: grpc.StatusCode, *trailers: tuple[str, str]) -> Handler:
    def fail_call(request: Any, context: Any) -> None:
        context.set_trailing_metadata(trailers)
        context.abort(code, "scripted failure")

    return fail_call


def answer_in_order(*handlers: Handler) -> Handler:
    """The last of `handlers` also takes all later calls."""
    remaining = list(handlers)
    return lambda request, context: (remaining.pop(0) if len(remaining) > 1 else remaining[0])(request, context)


class FakeRoot:
    def __init__(self) -> None:
        self.score_handler: Handler = answer_completely
        self.write_handler: Handler = acknowledge_write
        self.reported_delay_us = 0
        self.requests: list[Any] = []
        self.metadata: dict[str, str] = {}
        self.peers: set[str] = set()
        self.cancelled = threading.Event()
        self._running = threading.Event()
        self._running.set()
        self._server = grpc.server(ThreadPoolExecutor(32), options=[("grpc.max_receive_message_length", -1)])
        scoring_pb2_grpc.add_ScoringServicer_to_server(self, self._server)
        scoring_pb2_grpc.add_FeaturesServicer_to_server(self, self._server)
        handlers = {"Check": grpc.unary_unary_rpc_method_handler(self._check_health)}
        self._server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("grpc.health.v1.Health", handlers)])
        self.address = f"127.0.0.1:{self._server.add_insecure_port('127.0.0.1:0')}"
        self._server.start()

    def pause(self) -> None:
        self._running.clear()

    def resume(self) -> None:
        self._running.set()

    def stop(self) -> None:
        self._server.stop(None).wait()
        self.resume()

    def wait_for_cancellation(self, request: Any, context: Any) -> Any:
        """A handler that never answers."""
        ended = threading.Event()
        if context.add_callback(ended.set):
            ended.wait(TIMEOUT_S)
        self.cancelled.set()
        context.abort(grpc.StatusCode.CANCELLED, "")

    def Score(self, request: Any, context: Any) -> Any:
        self._record_call(request, context)
        return self.score_handler(request, context)

    def WriteFeatures(self, request: Any, context: Any) -> Any:
        self._record_call(request, context)
        return self.write_handler(request, context)

    UpdateFeatures = DeleteEntities = WriteFeatures

    def _record_call(self, request: Any, context: Any) -> None:
        self.requests.append(request)
        self.metadata = dict(context.invocation_metadata())
        self.peers.add(context.peer())
        self._send_report(context)

    def _check_health(self, request: bytes, context: Any) -> bytes:
        self._send_report(context)
        return b"\x08\x01"

    def _send_report(self, context: Any) -> None:
        self._running.wait(TIMEOUT_S)
        context.send_initial_metadata([("trimfan-delay-us", str(self.reported_delay_us))])
