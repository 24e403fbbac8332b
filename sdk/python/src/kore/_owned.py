"""One member's partitions, and its position in each. It does no IO.

A delivered event stays uncommitted until its offset is known to have committed, even if the member loses
the partition meanwhile. So a batch that has an event's effects always has its offset too, and the cluster
aborts that batch if another member has processed the event.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from typing import NamedTuple

from ._config import GroupConfig
from ._values import Record, Start
from .v1.batch_pb2 import OffsetCommit

# The most offsets that one batch can commit.
COMMITS_MAX = 4096
# No partition is assigned in it, so a commit that has it is fenced.
_NO_GENERATION = 0


class Commit(NamedTuple):
    partition: int
    generation: int
    expected: int
    offset: int


def offset_commit(config: GroupConfig, member: str, commits: Iterable[Commit], *, exact: bool) -> OffsetCommit:
    """An exact commit requires the committed offsets to be the expected ones."""
    message = OffsetCommit(group=config.group, member=member, stream=config.stream)
    # In order, so that a batch that is sent again under its ID is the same batch.
    for partition, generation, expected, offset in sorted(commits):
        message.partitions.add(
            partition=partition, generation=generation, expected=expected if exact else None, offset=offset
        )
    return message


@dataclass(slots=True)
class Owned:
    generation: int
    is_initialized: bool = False
    """Whether the group's committed offset has been fetched."""
    committed: int = 0
    next: int | None = None
    """None for the oldest event."""
    has_offset: bool = False
    """Whether the group is known to have a committed offset."""
    first: int | None = None
    """Where the oldest event was, if reading began there. Without a committed offset, a rewind goes here."""
    is_paused: bool = False
    sought: int | None = None
    """A seek since a commit failed. The rewind goes here, and not to the committed offset."""


class OwnedPartitions:
    def __init__(self) -> None:
        self.partitions: dict[int, Owned] = {}
        self.uncommitted: dict[int, Commit] = {}
        self.is_commit_pending = False
        """A batch was sent with the uncommitted offsets, and is not known to have committed."""
        # Rises with each commit that begins and each rewind, which supersede any commit in flight.
        self._epoch = 0

    def assign(self, generations: Mapping[int, int]) -> None:
        """A partition with a new generation may have had other owners, so it must be initialized again."""
        kept = {p: it for p, it in self.partitions.items() if generations.get(p) == it.generation}
        self.partitions = {p: kept.get(p) or Owned(generation) for p, generation in generations.items()}

    def end_membership(self) -> None:
        """The member has been removed. No later membership may commit what this one was given."""
        self.partitions = {}
        self.uncommitted = {p: it._replace(generation=_NO_GENERATION) for p, it in self.uncommitted.items()}

    def uninitialized(self) -> dict[int, int]:
        return {p: it.generation for p, it in self.partitions.items() if not it.is_initialized}

    def initialize(self, committed: Mapping[int, int]) -> None:
        """Takes offsets that were fetched after `uninitialized` was last called."""
        for partition, owned in self.partitions.items():
            if not owned.is_initialized:
                owned.is_initialized, owned.has_offset = True, partition in committed
                owned.committed, owned.next = committed.get(partition, 0), committed.get(partition, owned.first)
                if (offset := owned.sought) is not None:
                    owned.sought = None
                    self.uncommitted.pop(partition, None)
                    self.deliver(partition, offset)

    def awaits(self, partition: int, offset: int) -> bool:
        """Whether the member owns the partition, and does not know that this event is committed."""
        return partition in self.partitions and self.partitions[partition].committed <= offset

    def positions(self) -> dict[int, Start]:
        return {
            partition: Start.OLDEST if it.next is None else Start.at_offset(it.next)
            for partition, it in self.partitions.items()
            if it.is_initialized and not it.is_paused
        }

    def begin_delivery(self, partition: int, offset: int) -> None:
        """The application is about to be given the partition's events from the offset on."""
        if (owned := self.partitions[partition]).next is None:
            owned.next = owned.first = offset

    def starts(self) -> list[Commit]:
        """The commits that fix where the group starts, in the partitions that were read without a committed offset."""
        return [
            commit._replace(offset=owned.first)
            for partition, commit in self.uncommitted.items()
            if (owned := self.partitions.get(partition)) and not owned.has_offset and owned.first is not None
        ]

    def deliver(self, partition: int, offset: int) -> None:
        """The application has been given the partition's events before the offset."""
        owned = self.partitions[partition]
        owned.next = offset
        old = self.uncommitted.get(partition) or Commit(partition, owned.generation, owned.committed, 0)
        # After a seek, the position can be behind the committed offset.
        offset = max(old.offset, offset, owned.committed)
        self.uncommitted[partition] = Commit(partition, old.generation, old.expected, offset)

    def seek(self, partition: int, offset: int) -> None:
        """Moves the position in an initialized partition, and with it the offset that the next commit has."""
        owned, commit = self.partitions[partition], self.uncommitted.get(partition)
        owned.sought = offset if self.is_commit_pending else None
        # An offset from an earlier generation stays, so that its events' batch is fenced.
        if commit and commit.generation == owned.generation:
            del self.uncommitted[partition]
        self.deliver(partition, offset)

    def still_owned(self) -> dict[int, Commit]:
        """The uncommitted offsets of only what was delivered since each partition was last assigned."""
        commits = {}
        for partition in self.uncommitted.keys() & self.partitions.keys():
            commit, owned = self.uncommitted[partition], self.partitions[partition]
            if owned.generation == commit.generation:
                commits[partition] = commit
            elif owned.is_initialized and (offset := owned.next or 0) > owned.committed:
                commits[partition] = Commit(partition, owned.generation, owned.committed, offset)
        return commits

    def begin_commit(self) -> None:
        """Unless `mark_committed` follows, the next poll undoes every uncommitted delivery and seek."""
        self.is_commit_pending = True
        self._epoch += 1
        for partition in self.uncommitted:
            if owned := self.partitions.get(partition):
                owned.sought = None

    def commits_for(self, records: Iterable[Record]) -> list[Commit]:
        """The commits for only these records, which must be the next uncommitted ones of their partitions."""
        ends = {it.partition: it.offset + 1 for it in records}
        whole = [self.uncommitted[partition] for partition in ends]
        return [it._replace(offset=max(ends[it.partition], it.expected)) for it in whole]

    def marker_for(self, commits: list[Commit]) -> Callable[[], None]:
        """What to call once these have committed. It changes nothing if another task has superseded them."""
        epoch = self._epoch

        def mark() -> None:
            if epoch == self._epoch:
                self.mark_committed(commits)

        return mark

    def mark_committed(self, commits: Iterable[Commit]) -> list[Commit]:
        """Returns those of the commits whose partitions the member still owns."""
        self.is_commit_pending = False
        still_owned = []
        for commit in list(commits):
            rest = self.uncommitted.pop(commit.partition, None)
            if rest and rest.generation == commit.generation and rest.offset > commit.offset:
                self.uncommitted[commit.partition] = rest._replace(expected=commit.offset)
            owned = self.partitions.get(commit.partition)
            if owned and owned.generation == commit.generation:
                owned.committed, owned.has_offset = commit.offset, True
                still_owned.append(commit)
        return still_owned

    def rewind(self, partitions: Iterable[int]) -> None:
        """Goes back to the group's committed offsets."""
        self._epoch += 1
        for partition in list(partitions):
            if owned := self.partitions.get(partition):
                owned.is_initialized = False
            if not owned or owned.sought is None:
                self.uncommitted.pop(partition, None)
