"""Files of credentials, which each new connection reads again, so that they can change under a running client."""

from __future__ import annotations

import logging
import os
import re
import ssl
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Generic, TypeVar

_T = TypeVar("_T")
_TOKEN = re.compile(r"kore_(\S+)_[0-9a-f]{64}")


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


class TokenReader:
    """Takes only tokens of the first one's user, since a batch that was sent again as another user would run again."""

    def __init__(self) -> None:
        self._user: str | None = None

    def __call__(self, path: Path) -> str:
        token = read_token(path)
        user = parts[1] if (parts := _TOKEN.fullmatch(token)) else None
        if self._user not in (None, user):
            logging.getLogger("kore").warning("%s has no token of %s: restart to change users", path, self._user)
            raise ValueError(f"{path} has another user's token")
        self._user = user
        return token


def is_read_once(path: str | os.PathLike[str]) -> bool:
    """Whether it is a pipe or the like, which would be empty or block the second time."""
    return os.path.exists(path) and not os.path.isfile(path)


class FollowedFile(Generic[_T]):
    """What a file held when it was last sound. A file that is being rewritten may be missing or empty."""

    def __init__(self, path: str | os.PathLike[str], load: Callable[[Path], _T]) -> None:
        """It raises unless the file is sound now."""
        if _TOKEN.fullmatch(os.fspath(path).strip()):
            raise ValueError("the setting of a file holds a token, and not the name of a file")
        self._path, self._load = Path(path).absolute(), load
        self._last = self._path.read_bytes(), load(self._path)

    def current(self) -> _T:
        with suppress(OSError, ValueError):
            if self._path.is_file() and (content := self._path.read_bytes()) != self._last[0]:
                self._last = content, self._load(self._path)
        return self._last[1]
