"""Writes each library's own predictions for documents.jsonl, which `model publish --verify` checks.

A training pipeline does this once per model version, for a sample of its validation rows.
"""

from pathlib import Path

import lightgbm
import numpy as np
import pandas as pd
import xgboost

DIRECTORY = Path(__file__).parent


def main() -> None:
    xgboost_model = xgboost.Booster(model_file=DIRECTORY / "ranker-1.json")
    lightgbm_model = lightgbm.Booster(model_file=DIRECTORY / "ranker-2.txt")

    # Predict from the type that the catalog declares. An omitted feature becomes NaN.
    documents = pd.read_json(DIRECTORY / "documents.jsonl", lines=True, precise_float=True)
    features = documents.reindex(columns=lightgbm_model.feature_name()).astype(np.float32)

    np.savetxt(DIRECTORY / "predictions-1.txt", xgboost_model.predict(xgboost.DMatrix(features)), fmt="%.9g")
    np.savetxt(DIRECTORY / "predictions-2.txt", lightgbm_model.predict(features), fmt="%.17g")


if __name__ == "__main__":
    main()
