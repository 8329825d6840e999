"""What the client decodes from messages that the generated classes wrote."""

import random

import trimfan
from trimfan.v1.scoring_pb2 import PartitionResult, RankedCandidate, ScoreResponse, UnscoredCandidate


def decode_response(**fields):
    return trimfan.ScoreResponse(ScoreResponse(**fields).SerializeToString())


def test_random_rankings_are_decoded_with_their_omitted_zeros():
    for _ in range(300):
        expected = [
            (
                random.choice([0, 8, 127, 128, 16_384, random.randrange(20_000)]),
                random.choice([0, 0x1919, random.randrange(-(2**63), 2**63)]),
                random.choice([0, random.gauss(0, 1)]),
            )
            for _ in range(random.randrange(6))
        ]
        entries = [RankedCandidate(index=index, candidate_id=id_, score=score) for index, id_, score in expected]

        ranked = decode_response(ranked=entries).ranked

        assert list(zip(*(array.tolist() for array in ranked), strict=True)) == expected


def test_each_model_has_its_most_complete_result():
    results = [
        PartitionResult(partition="p0", model="a", unscored=[UnscoredCandidate()]),
        PartitionResult(partition="p1", model="a"),
        PartitionResult(partition="p2", model="a"),
        PartitionResult(partition="p3", model="b", unscored=[UnscoredCandidate()]),
    ]

    results_by_model = decode_response(results=results).results_by_model

    assert {model: result.partition for model, result in results_by_model.items()} == {"a": "p1", "b": "p3"}


def test_every_field_of_the_messages_has_an_attribute():
    response = decode_response(results=[PartitionResult()])

    for message, value in ((ScoreResponse, response), (PartitionResult, response.results[0])):
        assert [name for name in message.DESCRIPTOR.fields_by_name if not hasattr(value, name)] == []
