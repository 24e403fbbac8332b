"""Names whose look-ups fail."""

import asyncio

import pytest

from kore import _dialling


def test_a_seed_is_never_dialled_at_a_remembered_address(monkeypatch: pytest.MonkeyPatch) -> None:
    # The name is malformed, so each look-up fails before it asks a name server.
    monkeypatch.setitem(_dialling._last, "a..b", ["127.0.0.1"])
    assert asyncio.run(_dialling.resolve("a..b:1")) == ["127.0.0.1"]
    with pytest.raises(ConnectionError):
        asyncio.run(_dialling.resolve("a..b:1", is_seed=True))
