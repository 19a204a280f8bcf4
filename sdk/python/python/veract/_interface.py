"""Payloads as Python values."""

import json
from typing import Any, Literal

from . import _native
from .errors import InvalidInputError

Payload = bytes | bytearray | str
Role = Literal["init", "message", "output", "query", "answer", "event"]


def _convert_bytes(value: object) -> dict[str, str]:
    if isinstance(value, bytes | bytearray):
        # A string or an integer would accept the hexadecimal digits alone, as another value.
        return {_native.BYTES_MEMBER_NAME: value.hex()}
    raise TypeError(f"json cannot hold a value of type {type(value).__name__}")


def pack_payload(payload: Payload, value: Any) -> tuple[Payload, str | None]:
    """Returns the native form of the arguments `payload` and `json`, of which `...` is absent."""
    if value is ...:
        return payload, None
    if payload:
        raise InvalidInputError("pass either payload or json, not both")
    try:
        return b"", json.dumps(value, allow_nan=False, default=_convert_bytes)
    except ValueError as error:
        raise InvalidInputError(f"json is invalid: {error}") from None


class Interface:
    """The types of a module's payloads. `subject` is the tag of an event, or the query of an answer."""

    def __init__(self, native: _native.Interface) -> None:
        self._native = native

    @property
    def description(self) -> dict[str, Any]:
        return self._native.get_description()

    def encode(self, role: Role, value: Any, subject: Payload = b"") -> bytes:
        return self._native.encode(role, subject, pack_payload(b"", value))

    def decode(self, role: Role, payload: bytes, subject: Payload = b"") -> Any:
        return self._native.decode(role, subject, payload)
