from kore.v1 import batch_pb2 as _batch_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from typing import ClassVar as _ClassVar, Iterable as _Iterable, Mapping as _Mapping, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class User(_message.Message):
    __slots__ = ("tokens", "grants", "quotas")
    TOKENS_FIELD_NUMBER: _ClassVar[int]
    GRANTS_FIELD_NUMBER: _ClassVar[int]
    QUOTAS_FIELD_NUMBER: _ClassVar[int]
    tokens: _containers.RepeatedCompositeFieldContainer[Token]
    grants: _containers.RepeatedScalarFieldContainer[str]
    quotas: Quotas
    def __init__(self, tokens: _Optional[_Iterable[_Union[Token, _Mapping]]] = ..., grants: _Optional[_Iterable[str]] = ..., quotas: _Optional[_Union[Quotas, _Mapping]] = ...) -> None: ...

class Token(_message.Message):
    __slots__ = ("hash", "created_ms")
    HASH_FIELD_NUMBER: _ClassVar[int]
    CREATED_MS_FIELD_NUMBER: _ClassVar[int]
    hash: bytes
    created_ms: int
    def __init__(self, hash: _Optional[bytes] = ..., created_ms: _Optional[int] = ...) -> None: ...

class Quotas(_message.Message):
    __slots__ = ("connections", "requests_per_second", "bytes_per_second")
    CONNECTIONS_FIELD_NUMBER: _ClassVar[int]
    REQUESTS_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    BYTES_PER_SECOND_FIELD_NUMBER: _ClassVar[int]
    connections: int
    requests_per_second: int
    bytes_per_second: int
    def __init__(self, connections: _Optional[int] = ..., requests_per_second: _Optional[int] = ..., bytes_per_second: _Optional[int] = ...) -> None: ...

class AlterUser(_message.Message):
    __slots__ = ("name", "create", "drop", "grant", "revoke", "add_token", "revoke_token", "set_quotas")
    class Grants(_message.Message):
        __slots__ = ("grants",)
        GRANTS_FIELD_NUMBER: _ClassVar[int]
        grants: _containers.RepeatedScalarFieldContainer[str]
        def __init__(self, grants: _Optional[_Iterable[str]] = ...) -> None: ...
    NAME_FIELD_NUMBER: _ClassVar[int]
    CREATE_FIELD_NUMBER: _ClassVar[int]
    DROP_FIELD_NUMBER: _ClassVar[int]
    GRANT_FIELD_NUMBER: _ClassVar[int]
    REVOKE_FIELD_NUMBER: _ClassVar[int]
    ADD_TOKEN_FIELD_NUMBER: _ClassVar[int]
    REVOKE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    SET_QUOTAS_FIELD_NUMBER: _ClassVar[int]
    name: str
    create: User
    drop: _batch_pb2.Unit
    grant: AlterUser.Grants
    revoke: AlterUser.Grants
    add_token: Token
    revoke_token: int
    set_quotas: Quotas
    def __init__(self, name: _Optional[str] = ..., create: _Optional[_Union[User, _Mapping]] = ..., drop: _Optional[_Union[_batch_pb2.Unit, _Mapping]] = ..., grant: _Optional[_Union[AlterUser.Grants, _Mapping]] = ..., revoke: _Optional[_Union[AlterUser.Grants, _Mapping]] = ..., add_token: _Optional[_Union[Token, _Mapping]] = ..., revoke_token: _Optional[int] = ..., set_quotas: _Optional[_Union[Quotas, _Mapping]] = ...) -> None: ...

class UserList(_message.Message):
    __slots__ = ("users",)
    class Entry(_message.Message):
        __slots__ = ("name", "user")
        NAME_FIELD_NUMBER: _ClassVar[int]
        USER_FIELD_NUMBER: _ClassVar[int]
        name: str
        user: User
        def __init__(self, name: _Optional[str] = ..., user: _Optional[_Union[User, _Mapping]] = ...) -> None: ...
    USERS_FIELD_NUMBER: _ClassVar[int]
    users: _containers.RepeatedCompositeFieldContainer[UserList.Entry]
    def __init__(self, users: _Optional[_Iterable[_Union[UserList.Entry, _Mapping]]] = ...) -> None: ...
