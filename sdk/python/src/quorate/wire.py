"""Protobuf's wire format. Filling and serializing a message takes three times as long as these functions."""

import functools
from collections.abc import Callable

from google.protobuf.descriptor import FieldDescriptor
from google.protobuf.message import Message

LENGTH_PREFIXED_TYPES = (FieldDescriptor.TYPE_BYTES, FieldDescriptor.TYPE_MESSAGE, FieldDescriptor.TYPE_STRING)
SINGLE_BYTES = [bytes([value]) for value in range(256)]


def encode_unique_varint(value: int) -> bytes:
    """Consecutive values share their high bits, which the cache supplies."""
    return SINGLE_BYTES[value] if value < 0x80 else SINGLE_BYTES[value & 0x7F | 0x80] + encode_varint(value >> 7)


encode_varint: Callable[[int], bytes] = functools.lru_cache(maxsize=1_024)(encode_unique_varint)


def list_field_keys(message_type: type[Message]) -> dict[str, bytes]:
    """Returns the bytes that start each field, by its name. The type's other fields are varints."""
    return {
        field.name: encode_varint(field.number << 3 | 2 * (field.type in LENGTH_PREFIXED_TYPES))
        for field in message_type.DESCRIPTOR.fields
    }


def encode_field(key: bytes, content: bytes) -> bytes:
    """Encodes bytes, text or a message."""
    length = len(content)
    return key + (SINGLE_BYTES[length] if length < 0x80 else encode_varint(length)) + content
