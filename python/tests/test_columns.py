"""What the client encodes, as the generated classes parse it."""

import datetime
import decimal
import random

import numpy as np
import pandas as pd
import pytest

from trimfan import _messages
from trimfan._columns import add_feature
from trimfan.v1.scoring_pb2 import FeatureColumn, ScoreRequest

# A float64 cannot hold it.
LARGE_ID = 2**62 + 1


def encode_column(values, row_count):
    request = _messages.ScoreRequest()
    add_feature(request, "x", values, row_count)
    return ScoreRequest.FromString(request.SerializeToString()).features["x"]


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        (13, {"ints": [13]}),
        (np.float32(0.5), {"floats": [0.5]}),
        ("fr", {"strings": ["fr"]}),
        (np.str_("fr"), {"strings": ["fr"]}),
        (None, {"null_indexes": [0]}),
        ([], {}),
        ([0.1, None, 2], {"doubles": [0.1, 2], "null_indexes": [1]}),
        ([True, pd.NA, False], {"bools": [True, False], "null_indexes": [1]}),
        ([LARGE_ID, float("nan"), -1], {"ints": [LARGE_ID, -1], "null_indexes": [1]}),
        (np.array([1, 2, 3], ">f4"), {"floats": [1, 2, 3]}),
        (np.arange(6, dtype=np.float16)[::2], {"floats": [0, 2, 4]}),
        (np.array([1, 2, 255], np.uint8), {"ints": [1, 2, 255]}),
        (np.array(["a", "", "é"]), {"strings": ["a", "", "é"]}),
        (np.full(3, np.nan), {"null_indexes": [0, 1, 2]}),
        (np.ma.array([1, 2, 3], mask=[0, 1, 0]), {"ints": [1, 3], "null_indexes": [1]}),
        (np.asfortranarray(np.arange(6.0).reshape(3, 2)), {"doubles": range(6)}),
        (np.arange(6).reshape(3, 2), {"ints": range(6), "list_lengths": [2, 2, 2]}),
        ([np.array([LARGE_ID]), np.array([]), None], {"ints": [LARGE_ID], "list_lengths": [1, 0], "null_indexes": [2]}),
        ([np.array([LARGE_ID], np.uint64), np.array([-1]), ()], {"ints": [LARGE_ID, -1], "list_lengths": [1, 1, 0]}),
        (pd.Series([3, 2, 1], index=[2, 1, 0]), {"ints": [3, 2, 1]}),
        (pd.Series(pd.array([LARGE_ID, None, 1], "Int64")), {"ints": [LARGE_ID, 1], "null_indexes": [1]}),
        (pd.array([True, None, False], "boolean"), {"bools": [True, False], "null_indexes": [1]}),
        (pd.Series(["a", None, "b"]), {"strings": ["a", "b"], "null_indexes": [1]}),
        (pd.Categorical([LARGE_ID, None, 1]), {"ints": [LARGE_ID, 1], "null_indexes": [1]}),
        (pd.Categorical(["b", None, "a"]), {"strings": ["b", "a"], "null_indexes": [1]}),
    ],
)
def test_values_are_encoded_exactly(values, expected):
    assert encode_column(values, 3) == FeatureColumn(**expected)


@pytest.mark.parametrize(
    ("values", "message"),
    [
        ([1, "a", 2], "found int and str"),
        ([[1], 2, 3], "found int and list"),
        ([[1, None], [], []], "found NoneType and int, expected only numbers in a list"),
        ([["a"], [], []], "found str, expected only numbers in a list"),
        ([[1.0, 2.0, 3.0], [4.0], [5.0, 6.0]], "rows of 1 to 3 floating-point numbers"),
        ([np.zeros((2, 2))] * 3, "without exactly 1 axis"),
        (np.zeros((3, 2, 2)), r"shape \(3, 2, 2\)"),
        (np.zeros((2, 3)), "found 2 rows, expected 3"),
        ([2**63, 1, 2], "9223372036854775808 exceeds int64"),
        (np.array([2**63, 1, 2], np.uint64), "9223372036854775808 exceeds int64"),
        ([np.uint64(2**63), 1, 2], "9223372036854775808 exceeds int64"),
        (np.zeros(3, "M8[s]"), "found dtype datetime64"),
        (np.zeros(3, complex), "found dtype complex"),
        ([np.timedelta64(1, "s")] * 3, "found timedelta64"),
        (datetime.date(2020, 1, 1), "found date"),
        (decimal.Decimal(1), "found Decimal"),
        (b"bytes", "found bytes"),
        ({1, 2, 3}, "found set"),
        ("\ud800", ""),
    ],
)
def test_unsupported_values_name_the_feature_and_the_cause(values, message):
    with pytest.raises(ValueError, match=f"feature 'x': .*{message}"):
        encode_column(values, 3)


def test_random_lists_survive_every_container():
    for _ in range(200):
        rows = [
            None if random.random() < 0.3 else [random.randrange(-(2**63), 2**63) for _ in range(random.randrange(4))]
            for _ in range(random.randrange(1, 8))
        ]
        arrays = [row if row is None else np.array(row) for row in rows]

        for container in (rows, arrays, pd.Series(rows, dtype=object)):
            column = encode_column(container, len(rows))
            elements, lengths = iter(column.ints), iter(column.list_lengths)
            decoded = [
                None if index in column.null_indexes else [next(elements) for _ in range(next(lengths))]
                for index in range(len(rows))
            ]
            assert decoded == rows
