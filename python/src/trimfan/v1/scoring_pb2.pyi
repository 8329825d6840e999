from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor
ENTITY_SCOPE_CANDIDATE: EntityScope
ENTITY_SCOPE_UNSPECIFIED: EntityScope
ENTITY_SCOPE_USER: EntityScope

class DeleteEntitiesRequest(_message.Message):
    __slots__ = ["event_time_ms", "event_times_ms", "ids", "scope"]
    EVENT_TIMES_MS_FIELD_NUMBER: _ClassVar[int]
    EVENT_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    IDS_FIELD_NUMBER: _ClassVar[int]
    SCOPE_FIELD_NUMBER: _ClassVar[int]
    event_time_ms: int
    event_times_ms: _containers.RepeatedScalarFieldContainer[int]
    ids: _containers.RepeatedScalarFieldContainer[int]
    scope: EntityScope
    def __init__(self, scope: _Optional[_Union[EntityScope, str]] = ..., ids: _Optional[_Iterable[int]] = ..., event_time_ms: _Optional[int] = ..., event_times_ms: _Optional[_Iterable[int]] = ...) -> None: ...

class DeleteEntitiesResponse(_message.Message):
    __slots__ = ["deleted_count", "skipped"]
    DELETED_COUNT_FIELD_NUMBER: _ClassVar[int]
    SKIPPED_FIELD_NUMBER: _ClassVar[int]
    deleted_count: int
    skipped: _containers.RepeatedCompositeFieldContainer[SkippedRow]
    def __init__(self, deleted_count: _Optional[int] = ..., skipped: _Optional[_Iterable[_Union[SkippedRow, _Mapping]]] = ...) -> None: ...

class FeatureColumn(_message.Message):
    __slots__ = ["bools", "doubles", "floats", "ints", "list_lengths", "null_indexes", "strings"]
    BOOLS_FIELD_NUMBER: _ClassVar[int]
    DOUBLES_FIELD_NUMBER: _ClassVar[int]
    FLOATS_FIELD_NUMBER: _ClassVar[int]
    INTS_FIELD_NUMBER: _ClassVar[int]
    LIST_LENGTHS_FIELD_NUMBER: _ClassVar[int]
    NULL_INDEXES_FIELD_NUMBER: _ClassVar[int]
    STRINGS_FIELD_NUMBER: _ClassVar[int]
    bools: _containers.RepeatedScalarFieldContainer[bool]
    doubles: _containers.RepeatedScalarFieldContainer[float]
    floats: _containers.RepeatedScalarFieldContainer[float]
    ints: _containers.RepeatedScalarFieldContainer[int]
    list_lengths: _containers.RepeatedScalarFieldContainer[int]
    null_indexes: _containers.RepeatedScalarFieldContainer[int]
    strings: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, floats: _Optional[_Iterable[float]] = ..., doubles: _Optional[_Iterable[float]] = ..., ints: _Optional[_Iterable[int]] = ..., bools: _Optional[_Iterable[bool]] = ..., strings: _Optional[_Iterable[str]] = ..., list_lengths: _Optional[_Iterable[int]] = ..., null_indexes: _Optional[_Iterable[int]] = ...) -> None: ...

class MissingPartition(_message.Message):
    __slots__ = ["partition", "reason"]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    partition: str
    reason: str
    def __init__(self, partition: _Optional[str] = ..., reason: _Optional[str] = ...) -> None: ...

class Output(_message.Message):
    __slots__ = ["name", "scores"]
    NAME_FIELD_NUMBER: _ClassVar[int]
    SCORES_FIELD_NUMBER: _ClassVar[int]
    name: str
    scores: _containers.RepeatedScalarFieldContainer[float]
    def __init__(self, name: _Optional[str] = ..., scores: _Optional[_Iterable[float]] = ...) -> None: ...

class PartitionResult(_message.Message):
    __slots__ = ["leaf_id", "model", "outputs", "partition", "scores", "signature_id", "unscored", "version"]
    LEAF_ID_FIELD_NUMBER: _ClassVar[int]
    MODEL_FIELD_NUMBER: _ClassVar[int]
    OUTPUTS_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    SCORES_FIELD_NUMBER: _ClassVar[int]
    SIGNATURE_ID_FIELD_NUMBER: _ClassVar[int]
    UNSCORED_FIELD_NUMBER: _ClassVar[int]
    VERSION_FIELD_NUMBER: _ClassVar[int]
    leaf_id: str
    model: str
    outputs: _containers.RepeatedCompositeFieldContainer[Output]
    partition: str
    scores: _containers.RepeatedScalarFieldContainer[float]
    signature_id: str
    unscored: _containers.RepeatedCompositeFieldContainer[UnscoredCandidate]
    version: str
    def __init__(self, partition: _Optional[str] = ..., model: _Optional[str] = ..., version: _Optional[str] = ..., signature_id: _Optional[str] = ..., leaf_id: _Optional[str] = ..., scores: _Optional[_Iterable[float]] = ..., unscored: _Optional[_Iterable[_Union[UnscoredCandidate, _Mapping]]] = ..., outputs: _Optional[_Iterable[_Union[Output, _Mapping]]] = ...) -> None: ...

class RankedCandidate(_message.Message):
    __slots__ = ["candidate_id", "index", "score"]
    CANDIDATE_ID_FIELD_NUMBER: _ClassVar[int]
    INDEX_FIELD_NUMBER: _ClassVar[int]
    SCORE_FIELD_NUMBER: _ClassVar[int]
    candidate_id: int
    index: int
    score: float
    def __init__(self, index: _Optional[int] = ..., candidate_id: _Optional[int] = ..., score: _Optional[float] = ...) -> None: ...

class Ranking(_message.Message):
    __slots__ = ["omit_scores", "optional_models", "top_k", "weights"]
    class WeightsEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: float
        def __init__(self, key: _Optional[str] = ..., value: _Optional[float] = ...) -> None: ...
    OMIT_SCORES_FIELD_NUMBER: _ClassVar[int]
    OPTIONAL_MODELS_FIELD_NUMBER: _ClassVar[int]
    TOP_K_FIELD_NUMBER: _ClassVar[int]
    WEIGHTS_FIELD_NUMBER: _ClassVar[int]
    omit_scores: bool
    optional_models: _containers.RepeatedScalarFieldContainer[str]
    top_k: int
    weights: _containers.ScalarMap[str, float]
    def __init__(self, weights: _Optional[_Mapping[str, float]] = ..., top_k: _Optional[int] = ..., optional_models: _Optional[_Iterable[str]] = ..., omit_scores: bool = ...) -> None: ...

class ScoreRequest(_message.Message):
    __slots__ = ["candidate_ids", "client_request_id", "deadline_ms", "debug", "features", "models", "outputs", "partitions", "ranking", "user_id"]
    class FeaturesEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: FeatureColumn
        def __init__(self, key: _Optional[str] = ..., value: _Optional[_Union[FeatureColumn, _Mapping]] = ...) -> None: ...
    CANDIDATE_IDS_FIELD_NUMBER: _ClassVar[int]
    CLIENT_REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    DEADLINE_MS_FIELD_NUMBER: _ClassVar[int]
    DEBUG_FIELD_NUMBER: _ClassVar[int]
    FEATURES_FIELD_NUMBER: _ClassVar[int]
    MODELS_FIELD_NUMBER: _ClassVar[int]
    OUTPUTS_FIELD_NUMBER: _ClassVar[int]
    PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    RANKING_FIELD_NUMBER: _ClassVar[int]
    USER_ID_FIELD_NUMBER: _ClassVar[int]
    candidate_ids: _containers.RepeatedScalarFieldContainer[int]
    client_request_id: str
    deadline_ms: int
    debug: bool
    features: _containers.MessageMap[str, FeatureColumn]
    models: _containers.RepeatedScalarFieldContainer[str]
    outputs: _containers.RepeatedScalarFieldContainer[str]
    partitions: _containers.RepeatedScalarFieldContainer[str]
    ranking: Ranking
    user_id: int
    def __init__(self, user_id: _Optional[int] = ..., candidate_ids: _Optional[_Iterable[int]] = ..., deadline_ms: _Optional[int] = ..., partitions: _Optional[_Iterable[str]] = ..., models: _Optional[_Iterable[str]] = ..., features: _Optional[_Mapping[str, FeatureColumn]] = ..., debug: bool = ..., ranking: _Optional[_Union[Ranking, _Mapping]] = ..., client_request_id: _Optional[str] = ..., outputs: _Optional[_Iterable[str]] = ...) -> None: ...

class ScoreResponse(_message.Message):
    __slots__ = ["blended_partitions", "candidate_revisions", "cold_start_indexes", "complete", "debug_inputs", "missing_models", "missing_partitions", "ranked", "request_id", "results", "unranked_indexes", "user_cold_start", "user_revision"]
    BLENDED_PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    CANDIDATE_REVISIONS_FIELD_NUMBER: _ClassVar[int]
    COLD_START_INDEXES_FIELD_NUMBER: _ClassVar[int]
    COMPLETE_FIELD_NUMBER: _ClassVar[int]
    DEBUG_INPUTS_FIELD_NUMBER: _ClassVar[int]
    MISSING_MODELS_FIELD_NUMBER: _ClassVar[int]
    MISSING_PARTITIONS_FIELD_NUMBER: _ClassVar[int]
    RANKED_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    UNRANKED_INDEXES_FIELD_NUMBER: _ClassVar[int]
    USER_COLD_START_FIELD_NUMBER: _ClassVar[int]
    USER_REVISION_FIELD_NUMBER: _ClassVar[int]
    blended_partitions: _containers.RepeatedScalarFieldContainer[str]
    candidate_revisions: _containers.RepeatedScalarFieldContainer[int]
    cold_start_indexes: _containers.RepeatedScalarFieldContainer[int]
    complete: bool
    debug_inputs: _containers.RepeatedScalarFieldContainer[str]
    missing_models: _containers.RepeatedScalarFieldContainer[str]
    missing_partitions: _containers.RepeatedCompositeFieldContainer[MissingPartition]
    ranked: _containers.RepeatedCompositeFieldContainer[RankedCandidate]
    request_id: str
    results: _containers.RepeatedCompositeFieldContainer[PartitionResult]
    unranked_indexes: _containers.RepeatedScalarFieldContainer[int]
    user_cold_start: bool
    user_revision: int
    def __init__(self, request_id: _Optional[str] = ..., complete: bool = ..., results: _Optional[_Iterable[_Union[PartitionResult, _Mapping]]] = ..., missing_partitions: _Optional[_Iterable[_Union[MissingPartition, _Mapping]]] = ..., user_revision: _Optional[int] = ..., candidate_revisions: _Optional[_Iterable[int]] = ..., user_cold_start: bool = ..., cold_start_indexes: _Optional[_Iterable[int]] = ..., debug_inputs: _Optional[_Iterable[str]] = ..., ranked: _Optional[_Iterable[_Union[RankedCandidate, _Mapping]]] = ..., unranked_indexes: _Optional[_Iterable[int]] = ..., blended_partitions: _Optional[_Iterable[str]] = ..., missing_models: _Optional[_Iterable[str]] = ...) -> None: ...

class SkippedRow(_message.Message):
    __slots__ = ["group", "id", "index", "reason"]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    INDEX_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    group: str
    id: int
    index: int
    reason: str
    def __init__(self, index: _Optional[int] = ..., id: _Optional[int] = ..., reason: _Optional[str] = ..., group: _Optional[str] = ...) -> None: ...

class UnscoredCandidate(_message.Message):
    __slots__ = ["feature", "index", "reason"]
    FEATURE_FIELD_NUMBER: _ClassVar[int]
    INDEX_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    feature: str
    index: int
    reason: str
    def __init__(self, index: _Optional[int] = ..., reason: _Optional[str] = ..., feature: _Optional[str] = ...) -> None: ...

class WriteFeaturesRequest(_message.Message):
    __slots__ = ["create_missing", "event_time_ms", "event_times_ms", "features", "groups", "ids", "scope", "ttl_from_event_time", "ttl_s"]
    class FeaturesEntry(_message.Message):
        __slots__ = ["key", "value"]
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: FeatureColumn
        def __init__(self, key: _Optional[str] = ..., value: _Optional[_Union[FeatureColumn, _Mapping]] = ...) -> None: ...
    CREATE_MISSING_FIELD_NUMBER: _ClassVar[int]
    EVENT_TIMES_MS_FIELD_NUMBER: _ClassVar[int]
    EVENT_TIME_MS_FIELD_NUMBER: _ClassVar[int]
    FEATURES_FIELD_NUMBER: _ClassVar[int]
    GROUPS_FIELD_NUMBER: _ClassVar[int]
    IDS_FIELD_NUMBER: _ClassVar[int]
    SCOPE_FIELD_NUMBER: _ClassVar[int]
    TTL_FROM_EVENT_TIME_FIELD_NUMBER: _ClassVar[int]
    TTL_S_FIELD_NUMBER: _ClassVar[int]
    create_missing: bool
    event_time_ms: int
    event_times_ms: _containers.RepeatedScalarFieldContainer[int]
    features: _containers.MessageMap[str, FeatureColumn]
    groups: _containers.RepeatedScalarFieldContainer[str]
    ids: _containers.RepeatedScalarFieldContainer[int]
    scope: EntityScope
    ttl_from_event_time: bool
    ttl_s: int
    def __init__(self, scope: _Optional[_Union[EntityScope, str]] = ..., groups: _Optional[_Iterable[str]] = ..., ids: _Optional[_Iterable[int]] = ..., features: _Optional[_Mapping[str, FeatureColumn]] = ..., event_time_ms: _Optional[int] = ..., event_times_ms: _Optional[_Iterable[int]] = ..., ttl_s: _Optional[int] = ..., ttl_from_event_time: bool = ..., create_missing: bool = ...) -> None: ...

class WriteFeaturesResponse(_message.Message):
    __slots__ = ["revisions", "skipped"]
    REVISIONS_FIELD_NUMBER: _ClassVar[int]
    SKIPPED_FIELD_NUMBER: _ClassVar[int]
    revisions: _containers.RepeatedScalarFieldContainer[int]
    skipped: _containers.RepeatedCompositeFieldContainer[SkippedRow]
    def __init__(self, revisions: _Optional[_Iterable[int]] = ..., skipped: _Optional[_Iterable[_Union[SkippedRow, _Mapping]]] = ...) -> None: ...

class EntityScope(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = []
