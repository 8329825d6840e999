"""pandas columns with Arrow types, as pandas.read_parquet(dtype_backend="pyarrow") returns them."""

import pandas as pd
import pyarrow as pa
import pytest
from test_columns import LARGE_ID, encode_column

from trimfan.v1.scoring_pb2 import FeatureColumn


@pytest.mark.parametrize(
    ("array", "expected"),
    [
        (pa.array([LARGE_ID, None, 1]), {"ints": [LARGE_ID, 1]}),
        (pa.array([True, None, False]), {"bools": [True, False]}),
        (pa.array(["a", None, ""]), {"strings": ["a", ""]}),
        (pa.array([[LARGE_ID, 2], None, []]), {"ints": [LARGE_ID, 2], "list_lengths": [2, 0]}),
        (pa.array([[1, 2], None, [3, 4]], pa.list_(pa.float32(), 2)), {"floats": [1, 2, 3, 4]}),
    ],
)
def test_values_are_encoded_exactly(array, expected):
    assert encode_column(pd.arrays.ArrowExtensionArray(array), 3) == FeatureColumn(null_indexes=[1], **expected)
