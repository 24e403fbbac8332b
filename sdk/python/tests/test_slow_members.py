"""Members that take longer over a poll than their group waits."""

from contextlib import suppress

import pytest
from conftest import TIMEOUT

from kore import AbortedError, Client, GroupConfig


@pytest.mark.xfail(reason="known issue 1352", raises=AssertionError, strict=True)
def test_two_slow_members_do_not_fence_each_other_for_ever(client: Client, name: str) -> None:
    client.append(name, "slow")
    config = GroupConfig(name, name, release_timeout=0.2)
    with client.join(config) as worker:
        if not worker.poll(TIMEOUT):
            pytest.fail("no event came")
        with client.join(config) as other:
            for _ in range(4):
                # The worker's handler takes this long, unless it has lost the event anyway.
                other.poll(TIMEOUT)
                with suppress(AbortedError):
                    worker.commit()
                worker, other = other, worker
    assert sum(client.committed_offsets(name, name).values()) == 1
