"""The settings of a client, of a group's member, and of a processor."""

from __future__ import annotations

import os
import re
import ssl
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from ._errors import KoreError
from ._values import Duration, Start

_DEFAULT_SERVER = "127.0.0.1:7420"


def trust_file(path: str | os.PathLike[str]) -> ssl.SSLContext:
    """TLS settings that trust only the authorities in a PEM file, such as the cluster's `ca.crt`."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.load_verify_locations(path)
    return context


@dataclass(frozen=True, kw_only=True)
class Config:
    servers: Sequence[str] = (_DEFAULT_SERVER,)
    """The `host:port` of some of the cluster's nodes. The client learns of the others."""
    tls: ssl.SSLContext | None = None
    """A secured cluster needs it. See `trust_file`."""
    token: str = field(default="", repr=False)
    timeout: Duration = 5.0
    """The limit on each call, with its retries."""

    def __post_init__(self) -> None:
        if isinstance(self.servers, str) or not self.servers:
            raise ValueError("servers must be a list with at least one host:port")
        if self.token and self.tls is None:
            raise ValueError("a token is never sent without TLS, so set tls or KORE_CA")

    @classmethod
    def from_env(cls, *, timeout: Duration = 5.0) -> Config:
        """Reads `KORE_SERVERS`, `KORE_CA`, and `KORE_TOKEN` or `KORE_TOKEN_FILE`. Any may be unset."""
        token, ca = os.environ.get("KORE_TOKEN", ""), os.environ.get("KORE_CA")
        if not token and (path := os.environ.get("KORE_TOKEN_FILE")):
            if re.fullmatch(r"kore_\S+_[0-9a-f]{64}", path.strip()):
                raise ValueError("KORE_TOKEN_FILE holds a token, and not the name of a file")
            token = Path(path).read_text()
        servers = [it.strip() for it in (os.environ.get("KORE_SERVERS") or _DEFAULT_SERVER).split(",")]
        return cls(servers=servers, tls=trust_file(ca) if ca else None, token=token, timeout=timeout)


@dataclass(frozen=True)
class GroupConfig:
    """The settings of one member of a consumer group."""

    group: str
    stream: str
    name: str = field(default="", kw_only=True)
    """Describes the member to operators, like Kafka's `client.id`."""
    instance: str | None = field(default=None, kw_only=True)
    """Makes the member static. A new process with the same instance has its partitions at once."""
    partitions: Sequence[int] = field(default=(), kw_only=True)
    """Limits the group to some of the stream's. All members must give the same ones."""
    start: Start = field(default=Start.OLDEST, kw_only=True)
    """Where the group begins in a partition that has no committed offset."""
    session_timeout: Duration = field(default=10.0, kw_only=True)
    """How long a dead member keeps its partitions."""
    release_timeout: Duration = field(default=30.0, kw_only=True)
    """How long the member may go without polling, once another needs one of its partitions."""
    auto_commit: Duration | None = field(default=None, kw_only=True)
    """How often to commit, for at-least-once work. Each poll marks the one before as processed."""
    on_commit_error: Callable[[KoreError], None] | None = field(default=None, kw_only=True)
    """Called on the event loop when such a commit fails. The default logs a warning."""
    max_poll_records: int = field(default=1000, kw_only=True)

    def __post_init__(self) -> None:
        if self.max_poll_records < 1:
            raise ValueError("max_poll_records must be at least 1")


@dataclass(frozen=True)
class RetryPolicy:
    """What `process` does with an event that fails."""

    dead_letters: str
    """The stream for the events that the handler gives up on. It must exist.

    If it has the default retention of seven days, the processor changes that to for ever.
    """
    backoff: Duration = field(default=0.1, kw_only=True)
    """The wait after the first attempt. It doubles up to `backoff_max`."""
    backoff_max: Duration = field(default=30.0, kw_only=True)
