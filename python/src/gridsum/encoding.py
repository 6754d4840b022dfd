"""The two forms of every record: the text that is served, and the bytes that are hashed (Borsh)."""

import re
from collections.abc import Callable, Iterable, Mapping
from typing import Annotated, Self, TypeVar

from pydantic import BaseModel, BeforeValidator, ConfigDict, FailFast, Field, PlainSerializer, ValidationError
from pydantic_core import from_json

from .errors import Invalid, require

VERSION = 3

T = TypeVar("T")


class Record(BaseModel):
    """Parsed text. Every field is in its type's range, so encoding cannot fail."""

    model_config = ConfigDict(frozen=True)

    @classmethod
    def parse(cls, data: bytes | str | Mapping[str, object]) -> Self:
        """Reads JSON text, or what a JSON or TOML parser made of it. This verifies nothing."""
        try:
            # Pydantic's own tree of hostile JSON is several times as large as Python's.
            return cls.model_validate(from_json(data) if isinstance(data, bytes | str) else data)
        except ValidationError as error:
            first = error.errors()[0]
            place = ".".join(map(str, (cls.__name__, *first["loc"])))
            raise Invalid(f"{place} is malformed: {first['msg']}") from None
        except ValueError as error:
            raise Invalid(f"{cls.__name__} is malformed: {error}") from None


def _from_hex(text: object) -> bytes:
    if not isinstance(text, str) or not re.fullmatch("[0-9a-f]*", text):
        raise ValueError("expected lowercase hex")
    return bytes.fromhex(text)


_Hex = Annotated[bytes, BeforeValidator(_from_hex), PlainSerializer(bytes.hex)]
Bytes32 = Annotated[_Hex, Field(min_length=32, max_length=32)]
Signature = Annotated[_Hex, Field(min_length=64, max_length=64)]
U8 = Annotated[int, Field(strict=True, ge=0, lt=2**8)]
U32 = Annotated[int, Field(strict=True, ge=0, lt=2**32)]
U64 = Annotated[int, Field(strict=True, ge=0, lt=2**64)]
I64 = Annotated[int, Field(strict=True, ge=-(2**63), lt=2**63)]
Many = Annotated[tuple[T, ...], FailFast()]
"""A list in a record. Parsing stops at its first bad item, since an account of millions would fill the memory."""


def u8(number: int) -> bytes:
    return number.to_bytes(1, "little")


def u32(number: int) -> bytes:
    return number.to_bytes(4, "little")


def u64(number: int) -> bytes:
    return number.to_bytes(8, "little")


def i64(number: int) -> bytes:
    return number.to_bytes(8, "little", signed=True)


def string(text: str) -> bytes:
    encoded = text.encode()
    return u32(len(encoded)) + encoded


def option(value: bytes | None) -> bytes:
    return b"\x00" if value is None else b"\x01" + value


def sequence(items: Iterable[bytes]) -> bytes:
    encoded = list(items)
    return u32(len(encoded)) + b"".join(encoded)


class Reader:
    """Takes untrusted bytes apart, from the front."""

    def __init__(self, data: bytes, what: str) -> None:
        self._data = data
        self._what = what
        self._offset = 0

    @property
    def done(self) -> bool:
        return self._offset == len(self._data)

    @property
    def offset(self) -> int:
        return self._offset

    def since(self, offset: int) -> bytes:
        return self._data[offset : self._offset]

    def peek(self, size: int) -> bytes:
        return self._data[self._offset : self._offset + size]

    def take(self, size: int) -> bytes:
        end = self._offset + size
        if end > len(self._data):
            raise Invalid(f"{self._what} is cut short")
        taken, self._offset = self._data[self._offset : end], end
        return taken

    def number(self, size: int) -> int:
        return int.from_bytes(self.take(size), "little")

    def u64(self) -> int:
        return self.number(8)

    def hex(self, size: int) -> str:
        return self.take(size).hex()

    def flag(self) -> bool:
        """The tag of an option, or of a choice between two."""
        tag = self.number(1)
        require(tag <= 1, f"{self._what} has an unknown tag")
        return tag == 1

    def sequence(self, read: Callable[[Self], T], most: int = 2**32) -> tuple[T, ...]:
        """A false count runs out of bytes. Give the `most` that there can be if a short item makes a large object."""
        require((count := self.number(4)) <= most, f"{self._what} has too many items")
        return tuple(read(self) for _ in range(count))

    def string(self) -> str:
        try:
            return self.take(self.number(4)).decode()
        except UnicodeDecodeError:
            raise Invalid(f"{self._what} has text that is not UTF-8") from None

    def finish(self) -> None:
        require(self.done, f"{self._what} has bytes left over")
