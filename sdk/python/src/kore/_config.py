"""The settings of a client, of a group's member, and of a processor."""

from __future__ import annotations

import os
import ssl
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from ._credentials import FollowedFile, TokenReader, is_read_once, read_token, trust_file
from ._errors import KoreError
from ._values import Duration, Start

_DEFAULT_SERVER = "127.0.0.1:7420"


@dataclass(frozen=True, kw_only=True)
class Config:
    servers: Sequence[str] = (_DEFAULT_SERVER,)
    """The `host:port` of some of the cluster's nodes. The client learns of the others."""
    ca_file: str | os.PathLike[str] | None = None
    """A secured cluster's `ca.crt`. Each new connection reads it again, so it can be replaced while the client runs."""
    tls: ssl.SSLContext | None = None
    """Fixed settings of TLS, which take the place of `ca_file`."""
    token_file: str | os.PathLike[str] | None = None
    """The file of the token to log in with. It is read like `ca_file`, but another user's token is ignored."""
    token: str = field(default="", repr=False)
    """A fixed token, which takes the place of `token_file`."""
    timeout: Duration = 5.0
    """The limit on each call, with its retries."""
    _authorities: FollowedFile[ssl.SSLContext] | None = field(default=None, init=False, repr=False, compare=False)
    _token: FollowedFile[str] | None = field(default=None, init=False, repr=False, compare=False)

    def __post_init__(self) -> None:
        if isinstance(self.servers, str) or not self.servers:
            raise ValueError("servers must be a list with at least one host:port")
        # What a pipe held becomes a fixed setting, so that a copy of this one has it too.
        if self.token_file and not self.token:
            if is_read_once(self.token_file):
                object.__setattr__(self, "token", read_token(Path(self.token_file)))
            else:
                object.__setattr__(self, "_token", FollowedFile(self.token_file, TokenReader()))
        if self.ca_file and self.tls is None:
            if is_read_once(self.ca_file):
                object.__setattr__(self, "tls", trust_file(self.ca_file))
            else:
                object.__setattr__(self, "_authorities", FollowedFile(self.ca_file, trust_file))
        if (self.token or self.token_file) and not (self.tls or self.ca_file):
            raise ValueError("a token is never sent without TLS, so set ca_file or KORE_CA")

    def current_credentials(self) -> tuple[ssl.SSLContext | None, str]:
        """The settings of TLS and the token, for a new connection."""
        tls = self._authorities.current() if self._authorities else self.tls
        return tls, self._token.current() if self._token else self.token

    @classmethod
    def from_env(cls, *, timeout: Duration = 5.0) -> Config:
        """Reads `KORE_SERVERS`, `KORE_CA`, and `KORE_TOKEN` or `KORE_TOKEN_FILE`. Any may be unset."""
        return cls(
            servers=[it.strip() for it in (os.environ.get("KORE_SERVERS") or _DEFAULT_SERVER).split(",")],
            ca_file=os.environ.get("KORE_CA"),
            token_file=os.environ.get("KORE_TOKEN_FILE"),
            token=os.environ.get("KORE_TOKEN", ""),
            timeout=timeout,
        )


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
