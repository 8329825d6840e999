import grpc


class TrimfanError(Exception):
    """A failed call. docs/api.md lists the causes of each `code`."""

    def __init__(self, code: grpc.StatusCode, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code.name}: {self.message}"


class WriteError(TrimfanError):
    """A write, update or deletion that stopped after its first `acknowledged_row_count` rows.

    Some later rows may have changed too. Repeating the call is safe.
    """

    def __init__(self, code: grpc.StatusCode, message: str, acknowledged_row_count: int) -> None:
        super().__init__(code, message)
        # pickle rebuilds an exception from args.
        self.args = (code, message, acknowledged_row_count)
        self.acknowledged_row_count = acknowledged_row_count
