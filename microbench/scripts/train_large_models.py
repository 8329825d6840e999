"""Trains the large tree models of TreeScoringBenchmark with XGBoost and LightGBM.

Usage: train_large_models.py OUTPUT_DIRECTORY

Writes NAME.model per model, and rows.bin: 4,000 held-out rows of 200 little-endian float32
values named f0 to f199, NaN for null. Features from f140 on are null in half of the rows.
The subdirectory "categorical" has the same for a model whose first 20 features are categories.
"""

import sys
from pathlib import Path

import lightgbm
import numpy as np
import xgboost

FEATURE_COUNT = 200
DENSE_FEATURE_COUNT = 140
TRAINING_ROW_COUNT = 60_000
HELD_OUT_ROW_COUNT = 4_000
TREE_COUNT = 1_000
THREAD_COUNT = 3
CATEGORY_COUNTS = [8, 40, 200, 1000] * 5


def generate_data(row_count):
    """Returns features and a noisy target with 300 pairwise interactions of decaying weight."""
    random = np.random.default_rng(1)
    features = random.standard_normal((row_count, FEATURE_COUNT), dtype=np.float32)
    target = random.standard_normal(row_count)
    for index in range(300):
        first, second = features[:, random.choice(FEATURE_COUNT, 2)].T
        target += np.tanh(first) * (second > random.standard_normal()) * 3 / np.sqrt(index + 1)
    nullable = features[:, DENSE_FEATURE_COUNT:]
    nullable[random.random(nullable.shape) < 0.5] = np.nan
    return features, target


def convert_to_categories(features):
    """Returns a copy in which the first features are shuffled indexes of their value ranges."""
    random = np.random.default_rng(2)
    converted = features.copy()
    for index, count in enumerate(CATEGORY_COUNTS):
        ranges = np.clip(((features[:, index] + 3) / 6 * count).astype(int), 0, count - 1)
        converted[:, index] = random.permutation(count)[ranges]
    return converted


def main():
    output_directory = Path(sys.argv[1])
    output_directory.mkdir(parents=True, exist_ok=True)
    features, target = generate_data(TRAINING_ROW_COUNT + HELD_OUT_ROW_COUNT)
    features[TRAINING_ROW_COUNT:].astype("<f4").tofile(output_directory / "rows.bin")
    categories = convert_to_categories(features)
    (output_directory / "categorical").mkdir(exist_ok=True)
    categories[TRAINING_ROW_COUNT:].astype("<f4").tofile(output_directory / "categorical" / "rows.bin")
    features, target = features[:TRAINING_ROW_COUNT], target[:TRAINING_ROW_COUNT]
    names = [f"f{index}" for index in range(FEATURE_COUNT)]
    common = {"learning_rate": 0.02, "max_bin": 63, "nthread": THREAD_COUNT, "colsample_bytree": 0.5}

    for depth in (6, 8, 12):
        booster = xgboost.train(
            common | {"max_depth": depth, "min_child_weight": 10},
            xgboost.DMatrix(features, target, feature_names=names),
            TREE_COUNT,
        )
        (output_directory / f"xgboost-depth-{depth}.model").write_bytes(booster.save_raw("json"))
    for leaf_count in (31, 255):
        booster = lightgbm.train(
            common | {"num_leaves": leaf_count, "max_depth": 12, "verbose": -1},
            lightgbm.Dataset(features, target, feature_name=names),
            TREE_COUNT,
        )
        booster.save_model(output_directory / f"lightgbm-leaves-{leaf_count}.model")
    dataset = lightgbm.Dataset(
        categories[:TRAINING_ROW_COUNT],
        target,
        feature_name=names,
        categorical_feature=names[: len(CATEGORY_COUNTS)],
    )
    booster = lightgbm.train(common | {"num_leaves": 31, "max_depth": 12, "verbose": -1}, dataset, TREE_COUNT)
    booster.save_model(output_directory / "categorical" / "lightgbm-leaves-31.model")


if __name__ == "__main__":
    main()
