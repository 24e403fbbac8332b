"""A cluster of three real nodes, if KORE_BIN names the kore program."""

import os
import re
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack

import pytest

import kore

# For a small, busy machine. No test asserts a speed.
TIMEOUT = 60


def eventually(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT
    while not holds():
        assert time.monotonic() < deadline, "gave up waiting"
        time.sleep(0.02)


@pytest.fixture(scope="session")
def client(tmp_path_factory: pytest.TempPathFactory) -> Iterator[kore.Client]:
    program = os.environ.get("KORE_BIN") or pytest.skip("set KORE_BIN, or run `cargo xtask sdk`")
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(3)]
    servers = [f"127.0.0.1:{it.getsockname()[1]}" for it in listeners]
    for name in ("KORE_CA", "KORE_TOKEN", "KORE_TOKEN_FILE"):
        os.environ.pop(name, None)
    os.environ["KORE_SERVERS"] = ",".join(servers)
    # The nodes are hot at a low rate, so that the tests' tails are sent to followers.
    flags = "--partitions=8 --shards=1 --hot-partition-rate=10 --kafka-listen=off --http-listen=off".split()
    with ExitStack() as stack:
        for listener, address in zip(listeners, servers, strict=True):
            place = [f"--listen={address}", f"--data-dir={tmp_path_factory.mktemp('node')}"]
            listener.close()
            command = [program, "serve", f"--seeds={','.join(servers)}", *place, *flags]
            stack.callback(stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL)).kill)
        subprocess.run([program, "cluster", "init", "--timeout=60s"], check=True, stdout=subprocess.DEVNULL)
        clients = []

        def connects() -> bool:
            try:
                clients.append(kore.Client.connect(kore.Config.from_env(timeout=TIMEOUT)))
            except kore.NotAttemptedError:
                return False
            return True

        eventually(connects)
        yield stack.enter_context(clients[0])


@pytest.fixture
def name(client: kore.Client, request: pytest.FixtureRequest) -> str:
    """The name of a new table, and of a new stream with two partitions."""
    name = re.sub(r"\W", "_", request.node.name)
    client.create_table(name)
    client.create_stream(name, partitions=2)
    return name
