"""Variables that a loop changes may be secrets."""

import os
import pickle

import pytest
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from drumline.training.member import variables
from drumline.training.member.settings import Settings


@pytest.fixture
def saved(monkeypatch):
    monkeypatch.setenv("TRACKER_KEY", "made-up-1")
    settings = Settings()
    os.environ["TRACKER_KEY"] += "-renewed"
    changes = settings.changes()
    assert changes == settings.changes()
    return changes


def test_a_checkpoint_does_not_show_their_values(saved):
    assert b"made-up" not in pickle.dumps(saved)


@pytest.mark.parametrize(
    ("first", "is_new_run", "expected"),
    [
        ("made-up-1", False, "made-up-1-renewed"),
        ("made-up-2", False, "made-up-1-renewed"),
        ("made-up-1", True, "made-up-1-renewed"),
        ("made-up-2", True, "made-up-2"),
    ],
)
def test_they_are_restored_unless_a_new_run_has_set_up_another_value(saved, first, is_new_run, expected):
    os.environ["TRACKER_KEY"] = first
    Settings().restore(saved, is_new_run)
    assert os.environ["TRACKER_KEY"] == expected


def under_another_token(monkeypatch, name, first, saved, again):
    def set_to(value):
        monkeypatch.delenv(name, raising=False) if value is None else monkeypatch.setenv(name, value)

    set_to(first)
    settings = Settings()
    set_to(saved)
    changes = settings.changes()
    monkeypatch.setattr(variables, "_CIPHER", AESSIV(bytes(64)))
    set_to(again)
    Settings().restore(changes, True)
    return os.environ.get(name)


@pytest.mark.parametrize(
    ("name", "first", "saved"),
    [
        ("TRACKER_KEY", "made-up-secret-number-1", "made-up-secret-number-2"),
        ("PHASE", None, "fine-tuning of the last layers"),
        ("PHASE", "warm-up", None),
        ("SORT_KEY", None, "city"),
        ("MAX_TOKENS", "", "512"),
    ],
)
def test_they_are_restored_on_a_cluster_with_another_token(monkeypatch, capsys, name, first, saved):
    assert under_another_token(monkeypatch, name, first, saved, first) == saved
    assert not capsys.readouterr().err


def test_under_another_token_a_new_value_of_set_up_stays(monkeypatch):
    assert under_another_token(monkeypatch, "TRACKER_KEY", "old", "renewed", "new") == "new"


@pytest.mark.parametrize(
    ("name", "value"),
    [("HF_TOKEN", "made-up-secret-number-1"), ("PGPASSWORD", "made-up"), ("DB", "pg://me:made-up@db/trips")],
)
def test_a_credential_that_only_the_loop_set_opens_only_under_the_token(monkeypatch, capsys, name, value):
    assert under_another_token(monkeypatch, name, None, value, None) is None
    assert f"${name}" in capsys.readouterr().err


@pytest.mark.xfail(strict=True, reason="it looks like a credential, and set-up gives no key to seal it under")
def test_a_long_setting_with_a_credentials_name_is_restored_under_another_token(monkeypatch):
    assert under_another_token(monkeypatch, "SORT_KEY", None, "minutes_since_midnight", None)
