from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Optional as _Optional

DESCRIPTOR: _descriptor.FileDescriptor

class CallOptions(_message.Message):
    __slots__ = ("timeout_ms", "direct", "coordinator", "unconfirmed", "ticket")
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    DIRECT_FIELD_NUMBER: _ClassVar[int]
    COORDINATOR_FIELD_NUMBER: _ClassVar[int]
    UNCONFIRMED_FIELD_NUMBER: _ClassVar[int]
    TICKET_FIELD_NUMBER: _ClassVar[int]
    timeout_ms: int
    direct: bool
    coordinator: int
    unconfirmed: bool
    ticket: int
    def __init__(self, timeout_ms: _Optional[int] = ..., direct: bool = ..., coordinator: _Optional[int] = ..., unconfirmed: bool = ..., ticket: _Optional[int] = ...) -> None: ...
