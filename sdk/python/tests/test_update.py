"""An update reports `reads_too_large` only if that holds together with the rows that it decided on."""

from typing import Any

import pytest

import kore
from kore import Batch, Client, Key
from kore._requests import Requests


def meddle(monkeypatch: pytest.MonkeyPatch, before: dict[int, list[Batch]]) -> None:
    """Commits other batches just before the commits that have these numbers."""
    commit, count = Requests.commit, 0

    async def commit_after_others(requests: Requests, batch: Batch, *more: Any, **options: Any) -> kore.Receipt:
        nonlocal count
        count += 1
        for other in before.get(count, []):
            await commit(requests, other)
        return await commit(requests, batch, *more, **options)

    monkeypatch.setattr(Requests, "commit", commit_after_others)


# The update's first commit is its read, its second is its batch, and the rest read again.
@pytest.mark.parametrize(("size", "release_at"), [(70_000, 3), (700_000, 4), (700_000, 5), (700_000, 7)])
def test_an_update_reports_no_past_size_of_its_reads(
    client: Client, name: str, monkeypatch: pytest.MonkeyPatch, size: int, release_at: int
) -> None:
    hold, blobs = Key(name, "hold"), [Key(name, f"blob/{n}") for n in range(8)]
    # The event puts the batch's home with the hold. The home votes last, so a blob is blamed.
    release, decided = Batch().delete(hold), Batch().append(name, "taken", key="hold")
    for key in blobs:
        release.delete(key)
        decided.read(key)
    meddle(monkeypatch, {2: [Batch().put(key, "x" * size) for key in [hold, *blobs]], release_at: [release]})
    assert client.update([hold], lambda _: decided).reads == [None] * len(blobs)


def test_an_update_reports_its_failed_condition_though_the_blamed_value_fills_its_read(
    client: Client, name: str
) -> None:
    keys = [Key(name, f"blob/{n}") for n in range(5)]
    for key in keys:
        client.put(key, "x" * 1_000_000)
    with pytest.raises(kore.AbortedError) as abort:
        client.update([Key(name, "hold"), *keys[:4]], lambda _: Batch().expect_absent(keys[4]))
    assert abort.value.reason is kore.Reason.CONDITION_FAILED


def test_an_update_reports_large_reads_though_a_small_value_keeps_changing(
    client: Client, name: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    counter, decided = Key(name, "counter"), Batch()
    for n in range(5):
        client.put(Key(name, f"blob/{n}"), "x" * 1_000_000)
        decided.read(Key(name, f"blob/{n}"))
    meddle(monkeypatch, {n: [Batch().add(counter, 1)] for n in range(10_000)})
    with pytest.raises(kore.AbortedError) as abort:
        client.update([Key(name, "hold")], lambda _: decided.read(counter))
    assert abort.value.reason is kore.Reason.READS_TOO_LARGE
