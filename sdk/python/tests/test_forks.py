"""A forked child can use nothing of its parent's client, and takes nothing from it."""

import asyncio
import inspect
import os
import traceback
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager

import pytest
from conftest import TIMEOUT

import kore

pytestmark = pytest.mark.filterwarnings("ignore:.*multi-threaded.*fork:DeprecationWarning")

Uses = Mapping[str, Callable[[], object]]


@contextmanager
def child(work: Callable[[], object]) -> Iterator[None]:
    """Runs `work` in a forked process during the block, and checks that it raised nothing."""
    if (pid := os.fork()) == 0:
        try:
            work()
        except BaseException:
            traceback.print_exc()
            os._exit(1)
        os._exit(0)
    try:
        yield
    finally:
        assert os.waitpid(pid, 0)[1] == 0


def uses_of(
    client: kore.Client | kore.AsyncClient,
    tail: kore.Tail | kore.AsyncTail,
    consumer: kore.Consumer | kore.AsyncConsumer,
    name: str,
) -> Uses:
    key = kore.Key(name, "k")
    return {
        "put": lambda: client.put(key, "child"),
        "get": lambda: client.get(key),
        "update": lambda: client.update([key], lambda _: kore.Batch().put(key, "child")),
        "generate_id": lambda: client.generate_id(kore.Batch().put(key, "child")),
        "count": lambda: client.count(name),
        "partitions": lambda: client.partitions(name),
        "drop_table": lambda: client.drop_table(name),
        "tail": lambda: client.tail(name),
        "join": lambda: client.join(kore.GroupConfig(name, name)),
        "process": lambda: client.process(kore.GroupConfig(name, name), kore.RetryPolicy("dead"), print),
        "tail.poll": lambda: tail.poll(0),
        "tail.close": tail.close,
        "consumer.poll": lambda: consumer.poll(0),
        "consumer.commit": consumer.commit,
        "consumer.commit_offsets": consumer.commit_offsets,
        "consumer.rewind": consumer.rewind,
        "consumer.pause": lambda: consumer.pause(0),
        "consumer.seek": lambda: consumer.seek(0, kore.Start.END),
        "consumer.leave": consumer.leave,
        "consumer.close": consumer.close,
        "close": client.close,
    }


def assert_all_refused(uses: Uses, loop: asyncio.AbstractEventLoop) -> None:
    for what, use in uses.items():
        with pytest.raises(RuntimeError, match="before a fork"):
            if inspect.isawaitable(result := use()):
                loop.run_until_complete(result)
            pytest.fail(f"{what} was not refused")


def test_a_child_is_refused_by_its_parents_blocking_client(client: kore.Client, name: str) -> None:
    with client.tail(name) as tail, client.join(kore.GroupConfig(name, name)) as consumer:
        with child(lambda: assert_all_refused(uses_of(client, tail, consumer, name), asyncio.new_event_loop())):
            pass
        client.append(name, "parent")
        assert [it.value for it in tail.poll(TIMEOUT) + consumer.poll(TIMEOUT)] == [b"parent"] * 2


@pytest.mark.parametrize("inherits_loop", [True, False])
def test_a_child_is_refused_by_its_parents_async_client_and_leaves_it_its_connections(
    client: kore.Client, name: str, inherits_loop: bool
) -> None:
    with asyncio.Runner() as runner:
        own = runner.run(kore.AsyncClient.connect(kore.Config.from_env(timeout=TIMEOUT)))
        tail, consumer = runner.run(own.tail(name)), runner.run(own.join(kore.GroupConfig(name, name)))
        client.append(name, "before", partition=0)
        assert runner.run(tail.poll(TIMEOUT)) and runner.run(consumer.poll(TIMEOUT))
        member, pipelines = consumer.member, [it.pipeline for it in own._router.nodes.values() if it.pipeline]

        def misuse() -> None:
            loop = runner.get_loop() if inherits_loop else asyncio.new_event_loop()
            # The node pushes this to sockets that both processes had, while only the child runs its loop.
            with kore.Client.connect(kore.Config.from_env(timeout=TIMEOUT)) as fresh:
                fresh.append(name, "during", partition=0)
            loop.run_until_complete(asyncio.sleep(0.3))
            assert_all_refused(uses_of(own, tail, consumer, name), loop)

        with child(misuse):
            pass
        assert [it.value for it in runner.run(tail.poll(TIMEOUT))] == [b"during"]
        assert [it.value for it in runner.run(consumer.poll(TIMEOUT))] == [b"during"]
        runner.run(consumer.commit(kore.Batch().put(kore.Key(name, "k"), "parent")))
        assert consumer.member == member
        assert pipelines and all(it.connection.failure is None for it in pipelines)
        runner.run(consumer.leave())
        runner.run(own.close())
