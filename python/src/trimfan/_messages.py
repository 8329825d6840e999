"""The messages of scoring.proto, with each repeated fixed-width field retyped as `repeated bytes`.

Both types have the same wire form, since a packed array is one length-delimited value. So NumPy reads and writes whole
arrays, where the generated classes would make a Python object of each element. `ScoreResponse.ranked` is retyped
too, and holds its serialized messages.
"""

from typing import Any

import numpy as np
from google.protobuf import descriptor_pool, message_factory
from google.protobuf.descriptor_pb2 import FieldDescriptorProto, FileDescriptorProto
from numpy.typing import NDArray

from trimfan.v1 import scoring_pb2

_WIRE_TYPE_VARINT = 0
_WIRE_TYPE_FIXED64 = 1
_FIXED_WIDTH_TYPES = {
    FieldDescriptorProto.TYPE_BOOL,
    FieldDescriptorProto.TYPE_DOUBLE,
    FieldDescriptorProto.TYPE_FLOAT,
    FieldDescriptorProto.TYPE_SFIXED64,
}


def _create_pool() -> descriptor_pool.DescriptorPool:
    file = FileDescriptorProto.FromString(scoring_pb2.DESCRIPTOR.serialized_pb)
    for message in file.message_type:
        for field in message.field:
            is_array = field.label == FieldDescriptorProto.LABEL_REPEATED and field.type in _FIXED_WIDTH_TYPES
            if is_array or field.type_name == ".trimfan.v1.RankedCandidate":
                field.type = FieldDescriptorProto.TYPE_BYTES
                field.ClearField("type_name")
    pool = descriptor_pool.DescriptorPool()
    pool.AddSerializedFile(file.SerializeToString())
    return pool


_POOL = _create_pool()


def _get_class(name: str) -> Any:
    return message_factory.GetMessageClass(_POOL.FindMessageTypeByName(f"trimfan.v1.{name}"))


ScoreRequest = _get_class("ScoreRequest")
ScoreResponse = _get_class("ScoreResponse")
WriteFeaturesRequest = _get_class("WriteFeaturesRequest")
WriteFeaturesResponse = _get_class("WriteFeaturesResponse")
DeleteEntitiesRequest = _get_class("DeleteEntitiesRequest")
DeleteEntitiesResponse = _get_class("DeleteEntitiesResponse")


def pack_array(array: NDArray[Any], wire_dtype: str) -> list[bytes]:
    """Returns the value of a retyped field."""
    return [array.astype(wire_dtype, copy=False).tobytes()]


def unpack_array(field: Any, wire_dtype: str) -> NDArray[Any]:
    """Returns the elements of a retyped field, as a writable array."""
    return np.frombuffer(bytearray().join(field), wire_dtype)


def unpack_ranked(field: Any) -> tuple[NDArray[np.intp], NDArray[np.int64], NDArray[np.float64]]:
    """Returns the three fields of every RankedCandidate. A root writes them in order, and omits those that are 0."""
    entries = field[:]
    lengths = np.fromiter(map(len, entries), np.intp, len(entries))
    ends = np.cumsum(lengths)
    offsets = ends - lengths
    # The padding lets an omitted field be read, and then discarded.
    data = np.frombuffer(b"".join([*entries, bytes(9)]), np.uint8)
    words = np.ndarray(len(data) - 7, "<i8", data, strides=(1,))

    def skip_tag(number: int, wire_type: int) -> NDArray[np.bool_]:
        is_present: NDArray[np.bool_] = (offsets < ends) & (data[offsets] == (number << 3 | wire_type))
        offsets[:] += is_present
        return is_present

    def read_fixed64(number: int) -> NDArray[np.int64]:
        is_present = skip_tag(number, _WIRE_TYPE_FIXED64)
        values: NDArray[np.int64] = words[offsets] * is_present
        offsets[:] += 8 * is_present
        return values

    indexes = np.zeros(len(entries), np.intp)
    has_more = skip_tag(scoring_pb2.RankedCandidate.INDEX_FIELD_NUMBER, _WIRE_TYPE_VARINT)
    shift = 0
    while has_more.any():
        digits = data[offsets].astype(np.intp) * has_more
        indexes |= (digits & 0x7F) << shift
        offsets += has_more
        has_more, shift = digits > 0x7F, shift + 7
    candidate_ids = read_fixed64(scoring_pb2.RankedCandidate.CANDIDATE_ID_FIELD_NUMBER)
    return indexes, candidate_ids, read_fixed64(scoring_pb2.RankedCandidate.SCORE_FIELD_NUMBER).view(np.float64)
