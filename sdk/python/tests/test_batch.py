"""Bad arguments fail where they are given."""

from collections.abc import Callable
from typing import Any

import pytest

import kore

KEY = kore.Key("balances", "merchant")


@pytest.mark.parametrize(
    "use",
    [
        lambda it: kore.Batch().add(KEY, it),
        lambda it: kore.Batch().expect_version(KEY, it),
        lambda it: kore.Batch().expect_next_offset("payments", 0, it),
        lambda it: kore.Batch().expect_next_offset("payments", it, 0),
        kore.Start.at_offset,
    ],
)
def test_a_missing_number_is_not_taken_for_zero(use: Callable[[Any], object]) -> None:
    use(0)
    with pytest.raises(TypeError):
        use(None)
