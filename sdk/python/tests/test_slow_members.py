"""Members that take longer over a poll than their group waits."""

import time
from concurrent.futures import ThreadPoolExecutor

from conftest import TIMEOUT

from kore import AbortedError, Batch, Client, GroupConfig

RELEASE_TIMEOUT = 0.01


def test_two_slow_members_do_not_fence_each_other_for_ever(client: Client, name: str) -> None:
    """The handler is so slow that a member must raise its timeout three times."""
    client.commit(Batch().append(name, "slow", partition=0).append(name, "slow", partition=1))

    def work() -> None:
        lost, deadline = 0, time.monotonic() + 2 * TIMEOUT
        with client.join(GroupConfig(name, name, release_timeout=RELEASE_TIMEOUT)) as member:
            while sum(client.committed_offsets(name, name).values()) < 2:
                assert time.monotonic() < deadline, "gave up waiting"
                if member.poll(0.1):
                    time.sleep(300 * RELEASE_TIMEOUT)
                    try:
                        member.commit()
                    except AbortedError:
                        lost += 1
                    assert lost <= 4, "the members keep fencing each other"

    with ThreadPoolExecutor() as threads:
        for member in [threads.submit(work) for _ in range(2)]:
            member.result()
