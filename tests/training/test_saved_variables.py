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


def test_under_another_token_they_are_named_and_left_as_set_up(saved, monkeypatch, capsys):
    monkeypatch.setattr(variables, "_CIPHER", AESSIV(bytes(64)))
    os.environ["TRACKER_KEY"] = "made-up-1"
    Settings().restore(saved, True)
    assert os.environ["TRACKER_KEY"] == "made-up-1" and "$TRACKER_KEY" in capsys.readouterr().err


@pytest.mark.xfail(strict=True, reason="the key comes from the token, and a backup must not hold it")
def test_they_are_restored_on_a_cluster_with_another_token(saved, monkeypatch):
    monkeypatch.setattr(variables, "_CIPHER", AESSIV(bytes(64)))
    os.environ["TRACKER_KEY"] = "made-up-1"
    Settings().restore(saved, True)
    assert os.environ["TRACKER_KEY"] == "made-up-1-renewed"
