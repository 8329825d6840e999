"""Trains the feed's models on a synthetic data frame, and exports what trimfan needs. Requires pandas and lightgbm."""

from pathlib import Path

import lightgbm
import numpy as np
import pandas as pd

DIRECTORY = Path(__file__).parent
TOPIC_APPEAL = {"food": 0.6, "travel": 1.0, "pets": 0.2, "sports": -0.4, "art": -0.8}
FEATURE_NAMES = ["topic", "format", "age_hours", "follower_count"]


def generate_posts(random: np.random.Generator, row_count: int) -> pd.DataFrame:
    posts = pd.DataFrame(
        {
            "id": np.arange(1, row_count + 1),
            "topic": pd.Categorical(random.choice(list(TOPIC_APPEAL), row_count)),
            "format": pd.Categorical(random.choice(["photo", "video", "album"], row_count)),
            # Quarters are exact in float32, so every reader of the exported file gets the same values.
            "age_hours": (random.integers(1, 4 * 72, row_count) / 4).astype(np.float32),
            "follower_count": random.lognormal(6, 1.5, row_count).astype(np.int32),
        }
    )
    click_logit = posts["topic"].map(TOPIC_APPEAL).astype(float) - posts["age_hours"] / 18
    like_logit = (posts["format"] == "video") + np.log1p(posts["follower_count"]) / 3 - 4
    posts["click"] = random.logistic(size=row_count) < click_logit
    posts["like"] = random.logistic(size=row_count) < like_logit
    return posts


def export_model(name: str, training_posts: pd.DataFrame, label: str, live_posts: pd.DataFrame) -> None:
    parameters = {"objective": "binary", "num_leaves": 7, "learning_rate": 0.3, "num_threads": 1, "verbose": -1}
    model = lightgbm.train(parameters, lightgbm.Dataset(training_posts[FEATURE_NAMES], training_posts[label]), 12)
    model.save_model(DIRECTORY / f"{name}.txt")
    np.savetxt(DIRECTORY / f"{name}-predictions.txt", model.predict(live_posts[FEATURE_NAMES]), fmt="%.17g")


def main() -> None:
    posts = generate_posts(np.random.default_rng(1), 20_040)
    live_posts, training_posts = posts[:40], posts[40:]
    # The categories stay strings. Each model file holds its own list of them.
    live_posts[["id", *FEATURE_NAMES]].to_json(DIRECTORY / "posts.jsonl", orient="records", lines=True)

    export_model("click-1", training_posts, "click", live_posts)
    export_model("like-1", training_posts, "like", live_posts)
    # A deliberate bug: this training set has the age in seconds, so every served post looks new to the model.
    export_model("click-2", training_posts.assign(age_hours=training_posts["age_hours"] * 3600), "click", live_posts)


if __name__ == "__main__":
    main()
