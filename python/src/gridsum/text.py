"""Files that people have saved."""

from codecs import BOM_UTF16_BE, BOM_UTF16_LE
from os import PathLike
from pathlib import Path

from .errors import Invalid


def read_text(path: str | PathLike[str]) -> str:
    """Reads UTF-8, with or without a byte order mark, or UTF-16 with one."""
    data = Path(path).read_bytes()
    try:
        return data.decode("utf-16" if data.startswith((BOM_UTF16_LE, BOM_UTF16_BE)) else "utf-8-sig")
    except UnicodeDecodeError:
        raise Invalid("the file is neither UTF-8 nor UTF-16") from None
