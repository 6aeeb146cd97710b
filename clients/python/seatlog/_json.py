"""Converts between dataclasses with snake_case fields and the API's camelCase JSON."""

import dataclasses
import functools
import json
import typing
from collections.abc import Mapping, Sequence
from typing import Any, TypeVar

T = TypeVar("T")


def convert_to_camel_case(name: str) -> str:
    first_word, *other_words = name.split("_")
    return first_word + "".join(word.capitalize() for word in other_words)


def format_json(fields: Mapping[str, object]) -> bytes:
    return json.dumps(_encode_value(fields), separators=(",", ":")).encode()


def _encode_value(value: object) -> object:
    if dataclasses.is_dataclass(value):
        value = vars(value)
    if isinstance(value, Mapping):
        return {convert_to_camel_case(name): _encode_value(child) for name, child in value.items() if child is not None}
    if isinstance(value, Sequence) and not isinstance(value, str):
        return [_encode_value(element) for element in value]
    return value


def parse_json(result_type: type[T], body: bytes) -> T:
    """Ignores unknown fields, which a later release may add."""
    return typing.cast(T, _decode_value(result_type, json.loads(body)))


def _decode_value(value_type: Any, value: Any) -> Any:
    if typing.get_origin(value_type) is Sequence:
        return tuple(_decode_value(typing.get_args(value_type)[0], element) for element in value)
    if isinstance(value_type, type) and dataclasses.is_dataclass(value_type):
        fields = _list_fields(value_type)
        return value_type(**{name: _decode_value(kind, value[key]) for key, name, kind in fields if key in value})
    # An ID beyond 2^53 can arrive as a string.
    return int(value) if value_type in (int, int | None) else value


@functools.cache
def _list_fields(dataclass_type: type) -> list[tuple[str, str, Any]]:
    return [(convert_to_camel_case(name), name, kind) for name, kind in typing.get_type_hints(dataclass_type).items()]
