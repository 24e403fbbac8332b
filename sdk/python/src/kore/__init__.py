"""The client for Kore. Start with `Client.connect` or `AsyncClient.connect`, and commit a `Batch`."""

from ._batch import Batch
from ._blocking import Client, Consumer, Tail
from ._client import AsyncClient
from ._config import Config, GroupConfig, RetryPolicy
from ._consumer import AsyncConsumer
from ._credentials import trust_file
from ._errors import AbortedError, DamagedPageError, KoreError, NotAttemptedError, Reason, UnknownOutcomeError
from ._processor import DeadLetter
from ._scan import Predicate, Sum, Totals
from ._tail import AsyncTail
from ._values import (
    Change,
    ChosenId,
    Entry,
    EventOffset,
    GeneratedId,
    Key,
    Page,
    Receipt,
    Record,
    RequestId,
    Row,
    Start,
    TableSize,
    WriteResult,
)

__all__ = [
    "AbortedError",
    "AsyncClient",
    "AsyncConsumer",
    "AsyncTail",
    "Batch",
    "Change",
    "ChosenId",
    "Client",
    "Config",
    "Consumer",
    "DamagedPageError",
    "DeadLetter",
    "Entry",
    "EventOffset",
    "GeneratedId",
    "GroupConfig",
    "Key",
    "KoreError",
    "NotAttemptedError",
    "Reason",
    "Receipt",
    "Record",
    "RequestId",
    "RetryPolicy",
    "Row",
    "Start",
    "Page",
    "Predicate",
    "Sum",
    "TableSize",
    "Totals",
    "Tail",
    "UnknownOutcomeError",
    "WriteResult",
    "trust_file",
]
