"""Encodes ranges of a data frame's rows as requests."""

from collections import Counter
from collections.abc import Mapping, Sequence
from datetime import datetime, timedelta, timezone
from typing import TYPE_CHECKING, Any, Literal, TypeAlias

import numpy as np
from numpy.typing import NDArray

from trimfan._columns import add_feature, convert_integers
from trimfan._messages import pack_array

if TYPE_CHECKING:
    import pandas

Scope: TypeAlias = Literal["user", "candidate"]
Table: TypeAlias = "pandas.DataFrame | Mapping[str, Any]"
# Milliseconds since the Unix epoch, or a datetime with a time zone.
EventTime: TypeAlias = int | datetime

_EPOCH = datetime.fromtimestamp(0, timezone.utc)


class RowEncoder:
    """Checks the IDs and event times of all rows at once, and converts the features one chunk at a time."""

    def __init__(
        self,
        template: Any,
        scope: Scope,
        rows: Table,
        id_column: str,
        event_time: EventTime | None,
        event_time_column: str | None,
        allows_nulls: bool = True,
    ) -> None:
        if scope not in ("user", "candidate"):
            raise ValueError(f"scope={scope!r}, expected 'user' or 'candidate'")
        if event_time is not None and event_time_column is not None:
            raise ValueError("event_time and event_time_column are both set, expected at most one")
        self._template = type(template)(scope=f"ENTITY_SCOPE_{scope.upper()}")
        self._template.MergeFrom(template)
        if event_time is not None:
            self._template.event_time_ms = _convert_time(event_time, "event_time")
        self._allows_nulls = allows_nulls
        self.has_event_times = event_time is not None or event_time_column is not None

        self.columns = _get_columns(rows, id_column)
        self.ids = convert_integers(self._remove_column(id_column, "id_column"), f"column {id_column!r}")
        for name, values in self.columns.items():
            if len(values) != len(self.ids):
                raise ValueError(f"column {name!r} has {len(values)} rows, expected {len(self.ids)}: one per ID")
        self._event_times = None
        if event_time_column is not None:
            times = self._remove_column(event_time_column, "event_time_column")
            self._event_times = _convert_times(times, f"column {event_time_column!r}")

    def encode_rows(self, start: int, end: int) -> bytes:
        request = type(self._template)(ids=pack_array(self.ids[start:end], "<i8"))
        request.MergeFrom(self._template)
        if self._event_times is not None:
            request.event_times_ms.extend(pack_array(self._event_times[start:end], "<i8"))
        for name, values in self.columns.items():
            column = add_feature(request, name, values[start:end], end - start)
            if not self._allows_nulls and (
                column.null_indexes or (column.elements.dtype.kind == "f" and np.isnan(column.elements).any())
            ):
                raise ValueError(
                    f"feature {name!r} has a null or NaN, which an update could mean to set or to skip;"
                    " pass set_nulls=True, or drop those rows"
                )
        body: bytes = request.SerializeToString()
        return body

    def _remove_column(self, name: str, parameter: str) -> Any:
        if name not in self.columns:
            raise ValueError(f"{parameter}={name!r} is not among the columns {list(self.columns)[:20]}")
        return self.columns.pop(name)


def _get_columns(rows: Table, id_column: str) -> dict[Any, Any]:
    """Returns each column as a sequence that is sliced by position."""
    if isinstance(rows, Mapping):
        items: list[tuple[Any, Any]] = list(rows.items())
    elif hasattr(rows, "columns") and hasattr(rows, "index"):
        items = list(rows.items())
        if id_column not in rows.columns and id_column in rows.index.names:
            items.append((id_column, rows.index.get_level_values(id_column)))
    else:
        raise TypeError(f"rows is a {type(rows).__name__}, expected a pandas DataFrame or a mapping of columns")
    columns = {}
    for name, values in items:
        if hasattr(values, "array"):
            values = values.to_numpy() if isinstance(values.dtype, np.dtype) else values.array
        if isinstance(values, str | bytes) or not (isinstance(values, Sequence) or np.ndim(values)):
            raise TypeError(f"column {name!r} is a {type(values).__name__}, expected a sequence with one value per row")
        columns[name] = values
    if len(columns) != len(items):
        raise ValueError(f"column {Counter(name for name, _ in items).most_common(1)[0][0]!r} occurs more than once")
    return columns


def _convert_time(value: Any, name: str) -> int:
    if isinstance(value, int | np.integer) and not isinstance(value, bool):
        return int(value)
    # pandas.NaT is a datetime, and differs from itself.
    if isinstance(value, datetime) and value == value and value.utcoffset() is not None:
        return (value - _EPOCH) // timedelta(milliseconds=1)
    raise ValueError(f"{name}: found {value!r}, expected milliseconds since the Unix epoch, or a time with a time zone")


def _convert_times(values: Any, name: str) -> NDArray[np.int64]:
    if getattr(getattr(values, "dtype", None), "tz", None) is not None and not values.isna().any():
        milliseconds: NDArray[np.int64] = values.tz_convert(None).to_numpy().astype("M8[ms]").astype(np.int64)
        return milliseconds
    if getattr(getattr(values, "dtype", None), "kind", "O") in "iu":
        return convert_integers(values, name)
    return convert_integers([_convert_time(value, name) for value in values], name)
