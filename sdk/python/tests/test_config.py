"""Settings from the environment."""

import pytest

import kore


def test_a_token_that_is_given_as_a_files_name_is_in_no_error(monkeypatch: pytest.MonkeyPatch) -> None:
    token = "kore_app_" + "ab" * 32
    monkeypatch.delenv("KORE_TOKEN", raising=False)
    monkeypatch.setenv("KORE_TOKEN_FILE", token)
    with pytest.raises(ValueError, match="holds a token") as raised:
        kore.Config.from_env()
    assert token not in str(raised.value)
