"""Trains two versions of a feed ranker with three heads on synthetic impressions, and writes the example's files."""

import json
from pathlib import Path

import onnx
import torch
from torch import Tensor, nn

DIRECTORY = Path(__file__).parent
HEADS = ["click", "like", "hide"]
IMPRESSION_COUNT = 20_000
POST_COUNT = 40
USER_ID = 42
TAG_COUNT = 20
MAX_TAGS_PER_POST = 4

# The dense features of each version, in the order of the network's input.
DENSE_FEATURES = {"1": ["ctr_7d", "age_hours"], "2": ["ctr_7d", "age_hours", "report_rate", "mean_dwell_s"]}
MISSING_CTR = 0.05


def generate_features(row_count: int) -> dict[str, Tensor]:
    """A tenth of the posts are too new for ctr_7d, which is NaN. Tag 0 is padding."""
    tag_counts = torch.randint(MAX_TAGS_PER_POST + 1, (row_count, 1))
    tags = torch.randint(1, TAG_COUNT, (row_count, MAX_TAGS_PER_POST))
    return {
        "interests": torch.randn(row_count, 4),
        "ctr_7d": torch.where(torch.rand(row_count) < 0.1, torch.nan, 0.1 * torch.rand(row_count)),
        "age_hours": 48 * torch.rand(row_count),
        "report_rate": 0.02 * torch.rand(row_count),
        "mean_dwell_s": 30 * torch.rand(row_count),
        "tags": tags * (torch.arange(MAX_TAGS_PER_POST) < tag_counts),
    }


def generate_labels(features: dict[str, Tensor]) -> Tensor:
    topic_by_tag = torch.randn(TAG_COUNT, 4) * (torch.arange(TAG_COUNT) > 0).unsqueeze(1)
    affinity = 0.3 * (topic_by_tag[features["tags"]].sum(1) * features["interests"]).sum(1)
    click = affinity + 20 * features["ctr_7d"].nan_to_num(MISSING_CTR) - features["age_hours"] / 24 - 1
    like = affinity + features["mean_dwell_s"] / 40 - 2.5
    hide = 40 * features["report_rate"] - affinity - 3.5
    return torch.bernoulli(torch.stack([click, like, hide], 1).sigmoid())


def create_inputs(features: dict[str, Tensor], version: str) -> tuple[Tensor, Tensor, Tensor]:
    dense = torch.stack([features[name] for name in DENSE_FEATURES[version]], 1).nan_to_num(MISSING_CTR)
    return features["interests"], dense, features["tags"]


class Ranker(nn.Module):
    def __init__(self, dense_count: int) -> None:
        super().__init__()
        self.norm = nn.BatchNorm1d(dense_count)
        self.tags = nn.Embedding(TAG_COUNT, 4, padding_idx=0)
        self.layers = nn.Sequential(nn.Linear(8 + dense_count, 32), nn.ReLU(), nn.Linear(32, 16), nn.ReLU())
        self.heads = nn.ModuleList(nn.Linear(16, 1) for _ in HEADS)

    def forward(self, interests: Tensor, post_dense: Tensor, tag_ids: Tensor) -> tuple[Tensor, ...]:
        topics = self.tags(tag_ids).sum(1)
        hidden = self.layers(torch.cat([topics, topics * interests, self.norm(post_dense)], 1))
        return tuple(head(hidden).sigmoid() for head in self.heads)


def train_model(inputs: tuple[Tensor, Tensor, Tensor], labels: Tensor) -> Ranker:
    model = Ranker(inputs[1].shape[1])
    optimizer = torch.optim.Adam(model.parameters(), 0.01)
    for _ in range(300):
        loss = nn.functional.binary_cross_entropy(torch.cat(model(*inputs), 1), labels)
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
    print(f"log loss: {loss.item():.4f}")
    return model.eval()


def export_model(model: Ranker, inputs: tuple[Tensor, Tensor, Tensor], version: str) -> None:
    """The user's input has one row, and the posts' inputs have any number."""
    rows = torch.export.Dim("rows")
    path = DIRECTORY / f"feed-{version}.onnx"
    torch.onnx.export(
        model,
        inputs,
        path,
        input_names=["interests", "post_dense", "tag_ids"],
        output_names=HEADS,
        dynamic_shapes=(None, {0: rows}, {0: rows}),
        external_data=False,
    )
    exported = onnx.load(path)
    for node in exported.graph.node:
        node.ClearField("metadata_props")  # Stack traces, with the paths of this machine.
    onnx.save(exported, path)

    mapping = {
        "post_dense": {"features": DENSE_FEATURES[version], "null_values": {"ctr_7d": MISSING_CTR}},
        "tag_ids": {"feature": "tags", "pad_value": 0, "pad_side": "end", "truncate_side": "end"},
    }
    write_lines(f"feed-{version}-mapping.json", [{"inputs": mapping}])
    write_lines(f"feed-{version}-predictions.jsonl", torch.cat(model(*inputs), 1).tolist())


def write_rows(features: dict[str, Tensor]) -> None:
    user = {"interests": features["interests"][0].tolist()}
    posts, quality = [], []
    for index in range(POST_COUNT):
        values = {name: column[index].tolist() for name, column in features.items() if name != "interests"}
        values["ctr_7d"] = None if features["ctr_7d"][index].isnan() else values["ctr_7d"]
        values["tags"] = [tag for tag in values["tags"] if tag != 0]
        posts.append({"id": index + 1} | {name: values[name] for name in ("ctr_7d", "age_hours", "tags")})
        quality.append({"id": index + 1} | {name: values[name] for name in ("report_rate", "mean_dwell_s")})
    write_lines("users.jsonl", [{"id": USER_ID} | user])
    write_lines("posts.jsonl", posts)
    write_lines("quality.jsonl", quality)
    write_lines("feed-1-rows.jsonl", [post | user for post in posts])
    write_lines("feed-2-rows.jsonl", [post | added | user for post, added in zip(posts, quality, strict=True)])


def write_lines(name: str, values: list) -> None:
    (DIRECTORY / name).write_text("".join(json.dumps(value, separators=(",", ":")) + "\n" for value in values))


def main() -> None:
    torch.manual_seed(1)
    impressions = generate_features(IMPRESSION_COUNT)
    labels = generate_labels(impressions)
    feed = generate_features(POST_COUNT)
    feed["interests"] = feed["interests"][:1]
    write_rows(feed)
    for version in DENSE_FEATURES:
        export_model(train_model(create_inputs(impressions, version), labels), create_inputs(feed, version), version)


if __name__ == "__main__":
    main()
