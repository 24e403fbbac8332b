"""The three ways in which a batch can fail to commit, and their reasons."""

from __future__ import annotations

import os
from enum import StrEnum, auto

from ._values import Key, RequestId


class Reason(StrEnum):
    """Why a call failed. `outcome.proto` and `group.proto` explain those that a node gives."""

    # Aborted.
    CONDITION_FAILED = auto()
    OUT_OF_BOUNDS = auto()
    OVERFLOW = auto()
    NOT_A_COUNTER = auto()
    READS_TOO_LARGE = auto()
    DROPPED = auto()
    FENCED = auto()
    OFFSET_MOVED = auto()
    CANCELLED = auto()
    # Not attempted, and worth a retry.
    NOT_LEADER = auto()
    BUSY = auto()
    CONTENDED = auto()
    UNAVAILABLE = auto()
    DISK_FULL = auto()
    NEAR_LIMIT = auto()
    # Not attempted, and not worth a retry.
    TOO_LARGE = auto()
    UNKNOWN_TABLE = auto()
    UNKNOWN_STREAM = auto()
    UNKNOWN_PARTITION = auto()
    ALREADY_EXISTS = auto()
    ID_REUSED = auto()
    ID_FROM_FUTURE = auto()
    OFFSET_DROPPED = auto()
    SNAPSHOT_EXPIRED = auto()
    """A scan's snapshot is gone. Start the scan again."""
    MALFORMED = auto()
    UNAUTHENTICATED = auto()
    PERMISSION_DENIED = auto()
    INVALID_NAME = auto()
    UNKNOWN_GROUP = auto()
    UNKNOWN_MEMBER = auto()
    INCOMPATIBLE = auto()
    INVALID_TIMEOUT = auto()
    INSTANCE_REPLACED = auto()
    STREAM_REPLACED = auto()
    CLOSED = auto()
    """The client, tail or consumer has been closed."""
    # Unknown.
    TIMED_OUT = auto()
    INTERRUPTED = auto()
    TOO_OLD = auto()
    NO_OUTCOME = auto()
    # Of no batch.
    DAMAGED = auto()
    OTHER = auto()
    """A reason that this version does not know."""

    @classmethod
    def of(cls, case: str | None) -> Reason:
        return cls.__members__.get((case or "").upper(), cls.OTHER)


class KoreError(Exception):
    """The base of this library's errors."""

    _summary = "failed"

    def __init__(self, reason: Reason, detail: str = "") -> None:
        super().__init__(reason, detail)
        self.reason = reason
        self.detail = detail

    def __str__(self) -> str:
        return f"{self._summary}: {self.reason}" + (f": {self.detail}" if self.detail else "")


class AbortedError(KoreError):
    """Nothing was written, and nothing ever will be under this request ID."""

    _summary = "aborted"

    index: int | None = None
    """The condition, write or offset at fault, counted from 0."""
    key: Key | None = None
    """The key of that condition or write. `inspect` and `cancel` do not know it."""
    found_version: int | None = None
    """The version that a condition found, or None if its key was absent."""
    found_value: bytes | None = None
    """The value that `expect_absent` found, unless it is over 64 KiB."""
    found_offset: int | None = None
    """The stream partition's next offset, or the group's committed one."""
    current: int | None = None
    """The counter before the add. In escrow, the closest to the bound that undecided adds could take it."""
    replayed: bool = False


class NotAttemptedError(KoreError):
    """This call changed nothing. That says nothing of an earlier call with the same request ID."""

    _summary = "not attempted"

    def __init__(self, reason: Reason, detail: str = "", *, retryable: bool = False, retry_after: float = 0) -> None:
        super().__init__(reason, detail)
        self.retryable = retryable
        self.retry_after = retry_after
        """The least to wait before a retry, in seconds."""


class UnknownOutcomeError(KoreError):
    """The batch may have committed, or may still. Send it again with `id`, or `inspect` or `cancel` that."""

    _summary = "the outcome is unknown"

    def __init__(self, reason: Reason, detail: str = "", *, id: RequestId | None = None) -> None:
        super().__init__(reason, detail)
        self.id = id

    def __str__(self) -> str:
        return super().__str__() + (f" (request ID {self.id})" if self.id else "")


class DamagedPageError(KoreError):
    """A page of events failed its checks. Reading on would skip events."""


def check_process(owner: int) -> None:
    """Raises in any process but `owner`. A child would share its parent's sockets, and its members of groups."""
    if os.getpid() != owner:
        raise RuntimeError(f"process {owner} connected this Kore client before a fork: connect again in each process")


def is_outage(error: BaseException) -> bool:
    """Whether a request that is safe to repeat may succeed later."""
    return isinstance(error, UnknownOutcomeError) or isinstance(error, NotAttemptedError) and error.retryable


def unavailable(detail: str) -> NotAttemptedError:
    return NotAttemptedError(Reason.UNAVAILABLE, detail, retryable=True)


def unexpected_response(id: RequestId | None = None) -> UnknownOutcomeError:
    return UnknownOutcomeError(Reason.INTERRUPTED, "the response is of an unexpected kind", id=id)
