"""Converts Python, NumPy and pandas values to FeatureColumn messages.

The client has no catalog. So it sends each number in a type that holds it exactly, and the root checks and converts it.
"""

import itertools
import numbers
import sys
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from trimfan._messages import pack_array

_ROW_TYPES = (list, tuple, np.ndarray)
_SUPPORTED_VALUES = "expected numbers, booleans, strings, or lists of numbers"


@dataclass(slots=True)
class Column:
    # The elements of the non-null rows. The dtype object means strings.
    elements: NDArray[Any]
    null_indexes: Sequence[int] = ()
    # The length of each non-null row. None for scalars.
    lengths: NDArray[np.int64] | None = None


def convert_column(values: Any) -> Column:
    """Converts a scalar, or a sequence with one value per row. Raises ValueError."""
    if type(values) is np.ndarray and values.ndim:
        return _convert_array(values)
    if isinstance(values, list | tuple | range):
        return _convert_objects(values)
    if values is np.ma.masked:
        return _convert_objects([None])
    if isinstance(values, np.ma.MaskedArray):
        return _convert_objects(values.tolist())
    if hasattr(values, "isna") and values.ndim == 1 and not isinstance(values.dtype, np.dtype):
        # A pandas extension type, whose integers NumPy would convert to floats if one is null.
        is_null = np.array(values.isna())
        column = _convert_array(np.asarray(values[~is_null]))
        is_null[np.flatnonzero(~is_null)[list(column.null_indexes)]] = True
        column.null_indexes = np.flatnonzero(is_null).tolist()
        return column
    if hasattr(values, "__array__"):
        return _convert_array(np.atleast_1d(np.asarray(values)))
    return _convert_objects([values])


def convert_integers(values: Any, name: str) -> NDArray[np.int64]:
    """Converts IDs or times, which a floating-point type may already have rounded."""
    try:
        column = convert_column(values)
    except ValueError as error:
        raise ValueError(f"{name}: {error}") from None
    if column.null_indexes:
        raise ValueError(f"{name}: row {column.null_indexes[0]} is null, expected an integer")
    if column.lengths is not None or (column.elements.size and column.elements.dtype.kind not in "iu"):
        found = "strings" if column.elements.dtype == object else f"values of dtype {column.elements.dtype}"
        raise ValueError(f"{name}: found {found if column.lengths is None else 'lists'}, expected integers")
    return column.elements.astype(np.int64, copy=False)


def add_feature(request: Any, name: object, values: Any, row_count: int) -> Column:
    """Sets `request.features[name]`, which has `row_count` rows or one. Raises ValueError."""
    try:
        if not isinstance(name, str):
            raise ValueError("the name is not a string")
        column = convert_column(values)
        if column.lengths is not None:
            actual_count = len(column.lengths) + len(column.null_indexes)
            if actual_count not in (1, row_count):
                raise ValueError(f"found {actual_count} rows, expected {row_count}, or 1 for a user or context feature")
        _encode_column(column, request.features[name])
    except ValueError as error:
        raise ValueError(f"feature {name!r}: {error}") from None
    return column


def _encode_column(column: Column, message: Any) -> None:
    elements = column.elements
    kind = elements.dtype.kind
    if column.null_indexes:
        message.null_indexes.extend(column.null_indexes)
    if kind == "f":
        if column.lengths is not None and len(column.lengths) and column.lengths.min() != column.lengths.max():
            raise ValueError(
                f"found rows of {column.lengths.min()} to {column.lengths.max()} floating-point numbers,"
                " expected vectors of one length, or lists of integers"
            )
        if elements.itemsize <= 4:
            message.floats.extend(pack_array(elements, "<f4"))
        else:
            message.doubles.extend(pack_array(elements, "<f8"))
        return
    if column.lengths is not None:
        message.list_lengths.extend(column.lengths.tolist())
    if kind == "b":
        message.bools.extend(pack_array(elements, "u1"))
    elif kind == "O":
        message.strings.extend(elements.tolist())
    else:
        message.ints.extend(elements.tolist())


def _convert_array(array: NDArray[Any]) -> Column:
    if array.ndim > 2:
        raise ValueError(f"found an array of shape {array.shape}, expected 1 or 2 axes")
    if array.dtype.kind in "OUT":
        return _convert_objects(array.tolist())
    elements = _check_numbers(array)
    if array.ndim == 2:
        return Column(elements.ravel(), lengths=np.full(len(array), array.shape[1]))
    # The root reads NaN as null only in a scalar feature, but pandas gives an empty column of any type this form.
    if array.dtype.kind == "f" and len(array) and array[0] != array[0] and np.isnan(array).all():
        return Column(elements[:0], range(len(array)))
    return Column(elements)


def _check_numbers(array: NDArray[Any]) -> NDArray[Any]:
    if array.dtype.kind not in "biuf":
        raise ValueError(f"found dtype {array.dtype}, {_SUPPORTED_VALUES}")
    if array.dtype.kind == "u" and array.size and int(array.max()) >= 2**63:
        raise ValueError(f"{array.max()} exceeds int64; convert unsigned IDs with .astype('int64')")
    return array


def _convert_objects(values: Sequence[Any]) -> Column:
    pandas = sys.modules.get("pandas")
    null_types = {type(None), type(pandas.NA), type(pandas.NaT)} if pandas else {type(None)}
    types = set(map(type, values))
    null_indexes = []
    if types & null_types or any(issubclass(item, float | np.floating) for item in types):
        is_null = [
            type(value) in null_types or (isinstance(value, float | np.floating) and value != value) for value in values
        ]
        null_indexes = list(itertools.compress(range(len(values)), is_null))
        if null_indexes:
            values = [value for value, is_omitted in zip(values, is_null, strict=True) if not is_omitted]
            types = set(map(type, values))
    if types and _are_subclasses(types, str):
        return Column(np.array(values, dtype=object), null_indexes)
    if types and _are_subclasses(types, _ROW_TYPES):
        elements = _concatenate_rows(values, types)
        return Column(elements, null_indexes, np.fromiter(map(len, values), np.int64, len(values)))
    return Column(_convert_numbers(values, types, _SUPPORTED_VALUES), null_indexes)


def _concatenate_rows(rows: Sequence[Any], types: set[type]) -> NDArray[Any]:
    if any(issubclass(item, np.ndarray) for item in types):
        if any(isinstance(row, np.ndarray) and row.ndim != 1 for row in rows):
            raise ValueError("found a row that is an array without exactly 1 axis")
        # An empty array is float64 by default, to which NumPy would round the IDs of the other rows.
        rows = [row for row in rows if len(row)]
        if types == {np.ndarray} and len({row.dtype for row in rows}) == 1 and rows[0].dtype.kind != "O":
            return _check_numbers(np.concatenate(rows))
    elements = list(itertools.chain.from_iterable(rows))
    return _convert_numbers(elements, set(map(type, elements)), "expected only numbers in a list")


def _convert_numbers(values: Sequence[Any], types: set[type], expectation: str) -> NDArray[Any]:
    try:
        if types and _are_subclasses(types, (bool, np.bool_)):
            return np.array(values, np.bool_)
        if _are_subclasses(types, (int, np.integer, np.bool_)) and np.timedelta64 not in types:
            # NumPy would wrap a large np.uint64 around.
            return np.array(list(map(int, values)) if np.uint64 in types else values, np.int64)
        if _are_subclasses(types, (numbers.Real, np.bool_)) and np.timedelta64 not in types:
            return np.array(values, np.float32 if types == {np.float32} else np.float64)
    except OverflowError:
        raise ValueError(f"{max(values, key=abs)} exceeds int64") from None
    raise ValueError(f"found {' and '.join(sorted(item.__name__ for item in types))}, {expectation}")


def _are_subclasses(types: Collection[type], base: type | tuple[type, ...]) -> bool:
    return all(issubclass(item, base) for item in types)
