"""A logged-in connection that carries frames."""

from __future__ import annotations

import asyncio
import os
import socket
import struct
from collections.abc import Callable
from time import monotonic
from typing import NamedTuple, cast
from weakref import WeakSet

from google.protobuf.message import DecodeError

from ._codec import FRAME_BYTES_MAX, refusal_of
from ._config import Config
from ._dialling import first_success, resolve, split
from ._errors import KoreError
from .v1.call_pb2 import CallResponse

PIPELINE_OPENING = b"\x00kore1"
TAIL_OPENING = b"\x01tail1"

# Long enough for one lost SYN.
_CONNECT_TIMEOUT = 1.5
_HANDSHAKE_TIMEOUT = 5.0
_TOKEN_BYTES_MAX = 1024

# All that `dial` and `exchange` raise. A timeout and a TLS failure are kinds of OSError.
DIAL_ERRORS = (OSError, ValueError, DecodeError, KoreError)


def destination(cluster: int, node: int) -> bytes:
    return struct.pack(">BQI", 2, cluster, node)


def login(token: str) -> bytes:
    encoded = token.strip().encode()[:_TOKEN_BYTES_MAX]
    return b"\x03login1" + len(encoded).to_bytes(2) + encoded


class Connection(asyncio.Protocol):
    """It never reconnects. Its owner sets `on_frame` and `on_close`, which is called at most once."""

    def __init__(self) -> None:
        self.transport: asyncio.Transport
        self.on_frame: Callable[[bytes], None] = lambda frame: None
        self.on_close: Callable[[], None] = lambda: None
        self.on_writable: Callable[[], None] = lambda: None
        self.is_writable = True
        self.last_heard = monotonic()
        self.failure: Exception | None = None
        self._partial = bytearray()
        self._needed = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.socket = transport.get_extra_info("socket")
        _connections.add(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self.close(exc)

    def pause_writing(self) -> None:
        self.is_writable = False

    def resume_writing(self) -> None:
        self.is_writable = True
        # The transport calls this in the middle of its own write.
        asyncio.get_running_loop().call_soon(self.on_writable)

    def data_received(self, data: bytes) -> None:
        self.last_heard = monotonic()
        if self._partial:
            self._partial += data
            if len(self._partial) < self._needed:
                return
            data = bytes(self._partial)
            self._partial.clear()
        at, size = 0, len(data)
        while at < size and self.failure is None:
            needed = 4 + int.from_bytes(data[at : at + 4]) if size - at >= 4 else 4
            if needed > 4 + FRAME_BYTES_MAX:
                self.close(ConnectionError("the peer is not a Kore node, or needs TLS"))
            elif size - at < needed:
                self._partial += data[at:]
                self._needed = needed
                return
            else:
                try:
                    self.on_frame(data[at + 4 : at + needed])
                except DecodeError as error:
                    self.close(error)
                at += needed

    def close(self, cause: Exception | None = None) -> None:
        if self.failure is None:
            self.failure = cause or ConnectionError("the connection was closed")
            # TLS's closing alert could wait for a frozen node, and no frame can be cut short unnoticed.
            self.transport.abort()
            self.on_close()

    async def exchange(self, request: bytes) -> CallResponse:
        """Sends the bytes and waits for one response, before the connection has an owner."""
        reply: asyncio.Future[CallResponse | None] = asyncio.get_running_loop().create_future()

        def finish(frame: bytes | None = None) -> None:
            response = None if frame is None else CallResponse.FromString(frame)
            if not reply.done() and (response is None or not response.HasField("leader_updates")):
                reply.set_result(response)

        self.on_frame = self.on_close = finish
        if self.failure is None:
            self.transport.write(request)
            if (response := await reply) is not None:
                if response.HasField("not_attempted"):
                    raise refusal_of(response.not_attempted)
                return response
        raise ConnectionError(str(self.failure))


_connections: WeakSet[Connection] = WeakSet()


def _detach_sockets() -> None:
    """Points a child's copy of each descriptor at a dead socket, so that it cannot take the parent's responses.

    Closing the transports would not do: that removes them from the poller, which the parent shares.
    """
    for connection in _connections:
        if connection.failure is None and connection.socket.fileno() >= 0:
            with socket.socket() as dead:
                os.dup2(dead.fileno(), connection.socket.fileno(), inheritable=False)
    _connections.clear()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_detach_sockets)


class Hop(NamedTuple):
    """The node that a detour goes through, and the bytes that claim the detour there."""

    address: str
    claim: bytes


async def dial(
    config: Config, address: str, destination: bytes, ip: str | None = None, hop: Hop | None = None
) -> Connection:
    """Connects and logs in. For a seed, where any node will do, the destination is empty and `ip` is given."""
    loop = asyncio.get_running_loop()
    first, claim = hop or (address, b"")
    host, port = split(address)[0], split(first)[1]

    async def connect(ip: str) -> Connection:
        async with asyncio.timeout(_CONNECT_TIMEOUT):
            return (await loop.create_connection(Connection, ip, port))[1]

    connection = await first_success([ip] if ip else await resolve(first), connect, Connection.close)
    tcp = connection.transport
    try:
        tcp.write(claim)
        context, token = config.current_credentials()
        if context is None:
            tcp.write(destination)
        else:
            tls = await loop.start_tls(
                tcp, connection, context, server_hostname=host, ssl_handshake_timeout=_HANDSHAKE_TIMEOUT
            )
            if tls is None:
                raise ConnectionError("the connection was closed during the TLS handshake")
            connection.transport = tls
            async with asyncio.timeout(_HANDSHAKE_TIMEOUT):
                await connection.exchange(destination + login(token))
        if connection.failure:
            raise ConnectionError(str(connection.failure))
    except BaseException:
        connection.close()
        raise
    return connection
