"""Files of credentials, which each new connection reads again, so that they can change under a running client."""

from __future__ import annotations

import os
import re
import ssl
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Generic, TypeVar

_T = TypeVar("_T")


def trust_file(path: str | os.PathLike[str]) -> ssl.SSLContext:
    """TLS settings that trust only the authorities that a PEM file has now. `Config.ca_file` follows the file."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.load_verify_locations(path)
    return context


def read_token(path: Path) -> str:
    if token := path.read_text().strip():
        return token
    raise ValueError(f"{path} is empty")


def is_read_once(path: str | os.PathLike[str]) -> bool:
    """Whether it is a pipe or the like, which would be empty or block the second time."""
    return os.path.exists(path) and not os.path.isfile(path)


class FollowedFile(Generic[_T]):
    """What a file held when it was last sound. A file that is being rewritten may be missing or empty."""

    def __init__(self, path: str | os.PathLike[str], load: Callable[[Path], _T]) -> None:
        """It raises unless the file is sound now."""
        if re.fullmatch(r"kore_\S+_[0-9a-f]{64}", os.fspath(path).strip()):
            raise ValueError("the setting of a file holds a token, and not the name of a file")
        self._path, self._load = Path(path).absolute(), load
        self._last = self._path.read_bytes(), load(self._path)

    def current(self) -> _T:
        with suppress(OSError, ValueError):
            if self._path.is_file() and (content := self._path.read_bytes()) != self._last[0]:
                self._last = content, self._load(self._path)
        return self._last[1]
