"""A retry whose chosen ID has been forgotten."""

import pickle
from contextlib import suppress
from datetime import UTC, datetime, timedelta

import pytest
from conftest import eventually

from kore import Batch, ChosenId, Client, Key, Reason, UnknownOutcomeError


def test_a_late_retry_with_a_stored_time_runs_once_although_the_clock_was_set_back(client: Client, name: str) -> None:
    # The clock that gave this time was 8 seconds fast.
    stored = pickle.dumps(ChosenId(name, 2, first_sent=datetime.now(UTC) + timedelta(seconds=8)))
    paid = Key(name, "paid")
    client.commit(Batch().add(paid, 1), id=pickle.loads(stored))

    def is_too_old() -> bool:
        with suppress(UnknownOutcomeError):
            assert client.commit(Batch().add(paid, 1), id=pickle.loads(stored)).replayed
            return False
        return True

    eventually(is_too_old)
    with pytest.raises(UnknownOutcomeError) as late:
        client.cancel(pickle.loads(stored))
    row = client.get(paid)
    assert late.value.reason is Reason.TOO_OLD and row and int(row.value) == 1


def test_a_chosen_id_needs_its_first_send_or_to_be_called_undated() -> None:
    with pytest.raises(ValueError, match=r"first_sent.*undated=True"):
        ChosenId("pay", 3600)
    with pytest.raises(ValueError, match=r"first_sent.*undated=True"):
        ChosenId("pay", 3600, first_sent=datetime.now(UTC), undated=True)
    with pytest.raises(ValueError, match="time zone"):
        ChosenId("pay", 3600, first_sent=datetime.now(UTC).replace(tzinfo=None))


def test_the_refusal_to_cancel_an_undated_id_names_the_remedy(client: Client, name: str) -> None:
    with pytest.raises(UnknownOutcomeError, match="first send"):
        client.cancel(ChosenId(name, 3600, undated=True))
